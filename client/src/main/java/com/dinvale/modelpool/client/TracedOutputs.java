package com.dinvale.modelpool.client;

import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.api.tensor.Tensor;
import java.util.AbstractList;
import java.util.List;

/** Carries a result's trace. As a third component of the record, it would break callers' record patterns. */
final class TracedOutputs extends AbstractList<Tensor> {
    final RequestTrace trace;
    private final List<Tensor> outputs;

    TracedOutputs(List<Tensor> outputs, RequestTrace trace) {
        this.outputs = outputs;
        this.trace = trace;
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
