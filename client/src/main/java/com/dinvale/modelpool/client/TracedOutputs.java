package com.dinvale.modelpool.client;

import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.api.proto.inference.InferParameter;
import com.dinvale.modelpool.api.proto.inference.ModelInferResponse;
import com.dinvale.modelpool.api.tensor.GrpcParameters;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.Tensor;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Carries a result's trace and parameters. As further components of the record, they would break callers' record patterns. */
final class TracedOutputs extends AbstractList<Tensor> {
    final RequestTrace trace;
    private final ModelInferResponse response;
    private final List<Tensor> outputs;

    TracedOutputs(List<Tensor> outputs, RequestTrace trace, ModelInferResponse response) {
        this.response = response;
        this.outputs = outputs;
        this.trace = trace;
    }

    /** Converts them on demand, because most callers read none. */
    List<Parameter> listParameters() {
        List<Parameter> parameters = new ArrayList<>();
        addParameters(Parameter.Scope.MESSAGE, "", response.getParametersMap(), parameters);
        for (ModelInferResponse.InferOutputTensor output : response.getOutputsList()) {
            addParameters(Parameter.Scope.OUTPUT, output.getName(), output.getParametersMap(), parameters);
        }
        return parameters;
    }

    private static void addParameters(
            Parameter.Scope scope, String tensorName, Map<String, InferParameter> values, List<Parameter> target) {
        values.forEach((key, value) ->
                target.add(new Parameter(scope, tensorName, key, GrpcParameters.decodeValue(key, value))));
    }

    @Override
    public Tensor get(int index) {
        return outputs.get(index);
    }

    @Override
    public int size() {
        return outputs.size();
    }
}
