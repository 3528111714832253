package com.dinvale.modelpool.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import tools.jackson.databind.json.JsonMapper;

/**
 * An artifact of the synthetic runtime: a header line, then pseudorandom bytes that depend only on the header.
 *
 * @param compute {@code burn} or {@code wait}
 * @param sizeBytes size of the file, which is at least that of the header line
 */
public record SyntheticArtifact(double computeMillis, long loadMillis, String compute, String key, long sizeBytes) {
    /** Returns the header without its newline. An answer is the SHA-256 of it and the input. */
    public String formatHeader() {
        var header = JsonMapper.shared().createObjectNode();
        if (computeMillis == Math.rint(computeMillis)) {
            header.put("compute_ms", (long) computeMillis);
        } else {
            header.put("compute_ms", computeMillis);
        }
        return header.put("load_ms", loadMillis)
                .put("compute", compute)
                .put("key", key)
                .toString();
    }

    public Path writeTo(Path file) {
        byte[] header = (formatHeader() + "\n").getBytes(UTF_8);
        SplittableRandom random = new SplittableRandom(formatHeader().hashCode());
        byte[] block = new byte[Math.clamp(sizeBytes, 1, 1 << 20)];
        try (OutputStream output = Files.newOutputStream(file)) {
            output.write(header);
            for (long remaining = sizeBytes - header.length; remaining > 0; remaining -= block.length) {
                random.nextBytes(block);
                output.write(block, 0, (int) Math.min(remaining, block.length));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file + ": " + e.getMessage(), e);
        }
        return file;
    }
}
