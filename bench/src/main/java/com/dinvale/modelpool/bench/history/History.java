package com.dinvale.modelpool.bench.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.bench.Json;
import com.dinvale.modelpool.bench.scenario.Workload;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.InflaterInputStream;
import tools.jackson.core.JacksonException;

/** The histories of one run. Events are held in memory; attempts are streamed from the files. */
public final class History {
    private static final int MAX_FRAME_BYTES = 512 << 20;

    private final SortedMap<Integer, Source> sources = new TreeMap<>();
    private final List<HistoryEvent> externalEvents = new ArrayList<>();
    private final RunHeader header;
    private final Workload workload;
    private final long startMicros;

    private record Source(Path file, RunHeader header, List<HistoryEvent> events) {}

    private interface FrameHandler {
        void handleFrame(byte[] payload, int type) throws IOException;
    }

    /** Reads history files, and every {@code history.bin} under those of {@code paths} that are directories. */
    public History(List<Path> paths) {
        for (Path file :
                paths.stream().flatMap(path -> findFiles(path).stream()).toList()) {
            Source source = readSource(file);
            Source other = sources.put(source.header.source(), source);
            if (other != null) {
                throw new InvalidInputException(other.file + " and " + file + " both come from host "
                        + source.header.source() + "; give the histories of one run");
            }
        }
        if (sources.isEmpty()) {
            throw new InvalidInputException("there is no " + HistoryWriter.FILE_NAME + " in " + paths);
        }
        header = sources.firstEntry().getValue().header;
        for (Source source : sources.values()) {
            if (!source.header.runId().equals(header.runId())
                    || !source.header.scenario().equals(header.scenario())) {
                throw new InvalidInputException(source.file + " belongs to another run than "
                        + sources.firstEntry().getValue().file);
            }
        }
        workload = header.createWorkload();
        startMicros = selectEvents(HistoryEvent.Started.class).stream()
                .findFirst()
                .orElseThrow(() -> new InvalidInputException(
                        "the history ends before the warm-up did, or the first host's history is missing"))
                .atMicros();
    }

    private static List<Path> findFiles(Path path) {
        if (!Files.isDirectory(path)) {
            return List.of(path);
        }
        try (Stream<Path> files = Files.walk(path)) {
            return files.filter(file -> file.endsWith(HistoryWriter.FILE_NAME))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new InvalidInputException("cannot list " + path + ": " + ErrorMessages.describeError(e), e);
        }
    }

    private static Source readSource(Path file) {
        List<RunHeader> headers = new ArrayList<>();
        List<HistoryEvent> events = new ArrayList<>();
        readFrames(file, false, (payload, type) -> {
            if (type == HistoryWriter.HEADER_FRAME) {
                headers.add(Json.MAPPER.readValue(payload, RunHeader.class));
            } else {
                events.addAll(List.of(Json.MAPPER.readValue(payload, HistoryEvent[].class)));
            }
        });
        if (headers.size() != 1) {
            throw new InvalidInputException(file + " has " + headers.size() + " headers; a history has one");
        }
        return new Source(file, headers.getFirst(), events);
    }

    private static void readFrames(Path file, boolean attempts, FrameHandler handler) {
        try (DataInputStream input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            String expected = HistoryWriter.MAGIC + HistoryWriter.FORMAT_VERSION + "\n";
            String actual = new String(input.readNBytes(expected.length()), US_ASCII);
            if (!actual.equals(expected)) {
                throw new InvalidInputException(
                        actual.startsWith(HistoryWriter.MAGIC)
                                ? file + " has format version "
                                        + actual.substring(HistoryWriter.MAGIC.length())
                                                .strip() + "; this release reads " + HistoryWriter.FORMAT_VERSION
                                : file + " is not a modelpool history");
            }
            for (int type = input.read(); type >= 0; type = input.read()) {
                int length = input.readInt();
                if (length < 0 || length > MAX_FRAME_BYTES) {
                    throw new IOException("a frame claims " + length + " bytes");
                }
                if ((type == HistoryWriter.ATTEMPTS_FRAME) != attempts) {
                    input.skipNBytes(length);
                    continue;
                }
                try (InputStream payload =
                        new InflaterInputStream(new ByteArrayInputStream(input.readNBytes(length)))) {
                    handler.handleFrame(payload.readNBytes(MAX_FRAME_BYTES), type);
                }
            }
        } catch (EOFException e) {
            throw new InvalidInputException(file + " is truncated", e);
        } catch (IOException | JacksonException e) {
            throw new InvalidInputException(
                    "cannot read the history " + file + ": " + ErrorMessages.describeError(e), e);
        }
    }

    /** Adds events that no host recorded, such as faults injected from outside. */
    public void addExternalEvents(List<HistoryEvent> events) {
        externalEvents.addAll(events);
    }

    public RunHeader getHeader() {
        return header;
    }

    public Workload getWorkload() {
        return workload;
    }

    /** Returns the time of the scenario's second 0. */
    public long getStartMicros() {
        return startMicros;
    }

    /** Returns the number of measured seconds, a final partial one included. */
    public int countSeconds() {
        return (int) Math.ceil(header.scenario().durationS());
    }

    /** Returns the scenario's second that contains {@code micros}; negative during the warm-up. */
    public int findSecond(long micros) {
        return Math.clamp(Math.floorDiv(micros - startMicros, RunClock.SECOND), Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    public double convertToSeconds(long micros) {
        return Math.round((micros - startMicros) / 1000.0) / 1000.0;
    }

    /** Returns by how much the clocks of any two hosts can differ. */
    public long computeClockErrorMicros() {
        return 2
                * selectEvents(HistoryEvent.ClockCompared.class).stream()
                        .mapToLong(HistoryEvent.ClockCompared::errorMicros)
                        .max()
                        .orElse(0);
    }

    public Set<Integer> getSources() {
        return sources.keySet();
    }

    public <T extends HistoryEvent> List<T> selectEvents(Class<T> type) {
        return Stream.concat(
                        sources.values().stream().flatMap(source -> source.events.stream()), externalEvents.stream())
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    public <T extends HistoryEvent> List<T> selectEvents(int source, Class<T> type) {
        return Objects.requireNonNull(sources.get(source)).events.stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    /** Passes every attempt, warm-up included, in one instance that {@code consumer} must not keep. */
    public void forEachAttempt(Consumer<Attempt> consumer) {
        sources.forEach((index, source) -> readFrames(
                source.file, true, (payload, type) -> AttemptBlock.decodeAttempts(payload, index, consumer)));
    }
}
