package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The tensors that a model takes and returns. It avoids protobuf, whose classes would slow a model process's start. */
public record Signature(String platform, List<Entry> inputs, List<Entry> outputs) implements TensorBatch.ExpectedNames {
    /**
     * A dimension of -1 is variable. Unless {@code ranked}, {@code shape} is empty and any shape is accepted. A request may
     * omit an {@code optional} input.
     */
    public record Entry(String name, DataType dataType, List<Long> shape, boolean ranked, boolean optional) {
        Entry(String name, DataType dataType, List<Long> shape, boolean ranked) {
            this(name, dataType, shape, ranked, false);
        }

        boolean acceptsShape(long[] actual) {
            boolean accepted = !ranked || shape.size() == actual.length;
            for (int index = 0; accepted && index < shape.size(); index++) {
                accepted = shape.get(index) < 0 || shape.get(index) == actual[index];
            }
            return accepted;
        }
    }

    /** Up to this many surplus tensors are decoded, so that the error can name one. More could exhaust the heap. */
    private static final int MAX_SURPLUS_TENSORS = 256;

    /** A program that declares no inputs, as many servers do by default, gets any. This many fit the heap. */
    private static final int MAX_UNDECLARED_TENSORS = 1024;

    /**
     * Throws {@link InvalidInputException} unless the model has the requested outputs, and {@code batch} holds each
     * required input once, as declared. With {@code acceptsAny}, only the outputs are checked.
     */
    TensorBatch decodeRequest(ByteBuffer batch, boolean acceptsAny) {
        int tensorCount = batch.remaining() < Integer.BYTES
                ? 0
                : batch.slice(batch.position(), Integer.BYTES)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .getInt(0);
        if (tensorCount > (acceptsAny ? MAX_UNDECLARED_TENSORS : inputs.size() + MAX_SURPLUS_TENSORS)) {
            throw new InvalidInputException(
                    "the request has " + tensorCount + " inputs; the model has " + inputs.size());
        }
        TensorBatch request = TensorBatch.decodeBatch(batch, this);
        if (!acceptsAny) {
            checkInputs(request.tensors());
        }
        for (int index = 0; index < request.outputNames().size(); index++) {
            String name = request.outputNames().get(index);
            if (!outputs.isEmpty() && findIndex(outputs, name) < 0) {
                throw new InvalidInputException("the model has no output '" + name + "'; it has " + listOutputNames());
            }
        }
        return request;
    }

    @Override
    public String getExpectedName(int index) {
        return index < inputs.size() ? inputs.get(index).name() : "";
    }

    /** Returns whether the first dimension of every required input is variable. */
    public boolean acceptsAnyRowCount() {
        return listRequiredInputs().stream()
                .allMatch(input -> !input.ranked()
                        || (!input.shape().isEmpty() && input.shape().getFirst() < 0));
    }

    List<String> listOutputNames() {
        return outputs.stream().map(Entry::name).toList();
    }

    private List<Entry> listRequiredInputs() {
        List<Entry> required = new ArrayList<>();
        for (Entry input : inputs) {
            if (!input.optional()) {
                required.add(input);
            }
        }
        return required;
    }

    private void checkInputs(List<Tensor> tensors) {
        boolean[] given = new boolean[inputs.size()];
        for (int tensorIndex = 0; tensorIndex < tensors.size(); tensorIndex++) {
            Tensor tensor = tensors.get(tensorIndex);
            int index = findInputIndex(tensor.getName());
            Entry expected = inputs.get(index);
            if (given[index]) {
                throw new InvalidInputException("input '" + tensor.getName() + "' is given twice");
            }
            given[index] = true;
            if (tensor.getDataType() != expected.dataType() || !expected.acceptsShape(tensor.getShape())) {
                throw new InvalidInputException("input '" + tensor.getName() + "' has datatype " + tensor.getDataType()
                        + " and shape " + Arrays.toString(tensor.getShape()) + "; expected " + expected.dataType()
                        + (expected.ranked() ? " and " + expected.shape() : ""));
            }
        }
        for (int index = 0; index < given.length; index++) {
            if (!given[index] && !inputs.get(index).optional()) {
                throw new InvalidInputException("input '" + inputs.get(index).name() + "' is missing");
            }
        }
    }

    private static int findIndex(List<Entry> entries, String name) {
        for (int index = 0; index < entries.size(); index++) {
            if (entries.get(index).name().equals(name)) {
                return index;
            }
        }
        return -1;
    }

    private int findInputIndex(String name) {
        int index = findIndex(inputs, name);
        if (index >= 0) {
            return index;
        }
        throw new InvalidInputException("the model has no input '" + name + "'; its inputs are "
                + inputs.stream().map(Entry::name).toList());
    }

    /** Returns zeros or empty strings, with 1 for each variable dimension. */
    List<Tensor> createZeroInputs() {
        List<Tensor> tensors = new ArrayList<>();
        for (Entry input : listRequiredInputs()) {
            long[] shape = input.shape().stream()
                    .mapToLong(dimension -> dimension < 0 ? 1 : dimension)
                    .toArray();
            int elementBytes = input.dataType() == DataType.BYTES
                    ? Integer.BYTES
                    : input.dataType().getElementBytes();
            ByteBuffer zeros = ByteBuffer.allocateDirect(
                    Math.multiplyExact(elementBytes, Tensor.countElements(input.name(), shape)));
            tensors.add(new Tensor(input.name(), input.dataType(), shape, zeros));
        }
        return tensors;
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeUTF(platform);
        for (List<Entry> entries : List.of(inputs, outputs)) {
            output.writeInt(entries.size());
            for (Entry entry : entries) {
                output.writeUTF(entry.name());
                output.writeUTF(entry.dataType().name());
                output.writeBoolean(entry.ranked());
                output.writeBoolean(entry.optional());
                output.writeInt(entry.shape().size());
                for (long dimension : entry.shape()) {
                    output.writeLong(dimension);
                }
            }
        }
    }

    public static Signature readFrom(DataInput input) throws IOException {
        return new Signature(input.readUTF(), readEntries(input), readEntries(input));
    }

    private static List<Entry> readEntries(DataInput input) throws IOException {
        List<Entry> entries = new ArrayList<>();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            String name = input.readUTF();
            DataType dataType = DataType.parseName(input.readUTF());
            boolean ranked = input.readBoolean();
            boolean optional = input.readBoolean();
            List<Long> shape = new ArrayList<>();
            for (int rank = input.readInt(); rank > 0; rank--) {
                shape.add(input.readLong());
            }
            entries.add(new Entry(name, dataType, shape, ranked, optional));
        }
        return entries;
    }
}
