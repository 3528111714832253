package com.dinvale.modelpool.client;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.Tensor;
import java.util.List;
import java.util.Map;

/** The one terminal reply of a call. */
public sealed interface InferenceReply {
    /** The outputs of the model with the approved {@code digest}. */
    record Result(String digest, List<Tensor> outputs) implements InferenceReply {
        /** Returns where the request ran and for how long, or {@link RequestTrace#NONE} if the gateway did not say. */
        public RequestTrace getTrace() {
            return outputs instanceof TracedOutputs traced ? traced.trace : RequestTrace.NONE;
        }

        /** Returns the parameters of the result: the pool's, and those of the model's program. */
        public Map<String, Object> getParameters() {
            return Parameter.selectValues(listParameters(), Parameter.Scope.MESSAGE, "");
        }

        public Map<String, Object> getOutputParameters(String outputName) {
            return Parameter.selectValues(listParameters(), Parameter.Scope.OUTPUT, outputName);
        }

        /** Returns the parameters of the result and of all its outputs. */
        public List<Parameter> listParameters() {
            return outputs instanceof TracedOutputs traced ? traced.listParameters() : List.of();
        }
    }

    /** The request was refused and never executed. Do not repeat it before {@link Failure#retryAfterMillis}. */
    record Overload(Failure failure) implements InferenceReply {}

    /** There is no result by the deadline; the request may have been executed. Use {@link Failure#fallback}. */
    record Fallback(Failure failure) implements InferenceReply {}
}
