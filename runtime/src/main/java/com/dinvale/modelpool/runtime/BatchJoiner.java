package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.dinvale.modelpool.api.tensor.TensorRows;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs the requests of a batch as one, for a model that declares its rows independent (journal/batching.md). Thread-safe.
 *
 * <p>An output of a fixed size can match the number of rows by chance. So the first request of each layout runs alone, and
 * a joined result is split only if each part has the layout of that request's result. If it has not, or if the joined run
 * fails, every request runs alone. A layout is all of a request or result except the contents of its tensors.
 *
 * <p>The parameters of a response and the calls to other models belong to no row, so a run that has either is not split.
 */
final class BatchJoiner {
    /** Bounds the known layouts, because the heap is small. One that is forgotten costs another run alone. */
    private static final int MAX_LAYOUT_BYTES = 512 << 10;

    /** What a map entry takes besides its text. */
    private static final int ENTRY_BYTES = 128;

    /** In place of the layout of a result that does not have one row for each row of its request. */
    private static final String UNJOINABLE = "";

    /** Ends a joined run that does something that cannot be divided among its rows. */
    static final class UnjoinableException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final Model model;
    private final SequencedMap<String, String> resultLayouts = new LinkedHashMap<>(16, 0.75f, true);
    private int layoutBytes;

    BatchJoiner(Model model) {
        this.model = model;
    }

    /** Gives each of {@code members} its outcome. The worker has put only requests of one layout in the batch. */
    void runBatch(List<BatchMember> members, RequestControl control) {
        TensorBatch first = members.getFirst().getRequest();
        ByteBuffer parameters = ParameterRecords.removeRequestId(first.parameterRecords());
        String requestLayout = encodeLayout(first.tensors(), first.outputNames(), parameters);
        int start = 0;
        while (start < members.size() && findResultLayout(requestLayout) == null) {
            runReference(members.get(start++), requestLayout, control);
        }
        List<BatchMember> remaining = members.subList(start, members.size());
        if (remaining.size() < 2 || !tryRunJoined(remaining, requestLayout, parameters, control)) {
            model.runBatch(remaining, control);
        }
    }

    private void runReference(BatchMember member, String requestLayout, RequestControl control) {
        long rowCount = TensorRows.countRows(member.getRequest().tensors());
        member.runAlone(model, control, (outputs, parameters) -> {
            boolean joinable = rowCount > 0 && TensorRows.countRows(outputs) == rowCount && parameters.length == 0;
            recordResultLayout(requestLayout, joinable ? encodeResultLayout(outputs) : UNJOINABLE);
            member.writeOutputs(outputs, parameters);
        });
    }

    private boolean tryRunJoined(
            List<BatchMember> members, String requestLayout, ByteBuffer parameters, RequestControl control) {
        String resultLayout = findResultLayout(requestLayout);
        if (resultLayout == null || resultLayout.equals(UNJOINABLE)) {
            return false;
        }
        TensorBatch first = members.getFirst().getRequest();
        List<List<Tensor>> inputs = new DecodedInputs(members);
        for (List<Tensor> tensors : inputs) {
            if (!TensorRows.haveEqualShapes(first.tensors(), tensors)) {
                return false;
            }
        }
        Splitter splitter = new Splitter(members, TensorRows.countRows(first.tensors()), resultLayout);
        try (Arena arena = Arena.ofConfined()) {
            List<Tensor> joined = TensorRows.joinRows(
                    inputs, byteCount -> arena.allocate(byteCount).asByteBuffer());
            control.getContext().setRunningIndex(BatchContext.JOINED_INDEX);
            model.runInference(new TensorBatch(joined, first.outputNames(), parameters), control, splitter);
        } catch (UnjoinableException e) {
            recordResultLayout(requestLayout, UNJOINABLE);
            return false;
        } catch (RuntimeException | OutOfMemoryError e) {
            // The cause may be one request, or the size of them all.
            return false;
        }
        if (!splitter.matches) {
            recordResultLayout(requestLayout, UNJOINABLE);
        }
        return splitter.matches;
    }

    private static String encodeResultLayout(List<Tensor> outputs) {
        return encodeLayout(outputs, List.of(), ByteBuffer.wrap(ParameterRecords.NONE));
    }

    private static String encodeLayout(List<Tensor> tensors, List<String> outputNames, ByteBuffer parameters) {
        ByteArrayOutputStream layout = new ByteArrayOutputStream();
        layout.writeBytes(
                ByteBuffer.allocate(Integer.BYTES).putInt(tensors.size()).array());
        for (Tensor tensor : tensors) {
            layout.writeBytes(TensorBatch.encodeHeader(tensor.getName(), tensor.getDataType(), tensor.getShape(), 0));
        }
        if (!outputNames.isEmpty()) {
            layout.writeBytes(TensorBatch.encodeOutputNames(outputNames));
        }
        byte[] records = new byte[parameters.remaining()];
        parameters.get(parameters.position(), records);
        layout.writeBytes(records);
        return layout.toString(ISO_8859_1);
    }

    private synchronized @Nullable String findResultLayout(String requestLayout) {
        return resultLayouts.get(requestLayout);
    }

    private synchronized void recordResultLayout(String requestLayout, String resultLayout) {
        removeLayout(requestLayout);
        while (layoutBytes > MAX_LAYOUT_BYTES) {
            removeLayout(resultLayouts.firstEntry().getKey());
        }
        resultLayouts.put(requestLayout, resultLayout);
        layoutBytes += ENTRY_BYTES + requestLayout.length() + resultLayout.length();
    }

    private void removeLayout(String requestLayout) {
        String resultLayout = resultLayouts.remove(requestLayout);
        layoutBytes -= resultLayout == null ? 0 : ENTRY_BYTES + requestLayout.length() + resultLayout.length();
    }

    /** Decodes a member's inputs at each access. */
    private static final class DecodedInputs extends AbstractList<List<Tensor>> {
        private final List<BatchMember> members;

        DecodedInputs(List<BatchMember> members) {
            this.members = members;
        }

        @Override
        public List<Tensor> get(int index) {
            return members.get(index).getRequest().tensors();
        }

        @Override
        public int size() {
            return members.size();
        }
    }

    /** Passes each member its rows, if the joined result has the expected layout. */
    private static final class Splitter implements Model.OutputSink {
        private final List<BatchMember> members;
        private final long rowsPerMember;
        private final String resultLayout;
        boolean matches;

        Splitter(List<BatchMember> members, long rowsPerMember, String resultLayout) {
            this.members = members;
            this.rowsPerMember = rowsPerMember;
            this.resultLayout = resultLayout;
        }

        @Override
        public void writeOutputs(List<Tensor> outputs, byte[] parameters) {
            if (parameters.length > 0 || TensorRows.countRows(outputs) != rowsPerMember * members.size()) {
                return;
            }
            TensorRows.splitRows(outputs, members.size(), (part, index) -> {
                matches = index == 0 ? resultLayout.equals(encodeResultLayout(part)) : matches;
                if (matches) {
                    members.get(index).writeOutputs(part, parameters);
                }
            });
        }
    }
}
