package com.dinvale.modelpool.api;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Durable files that hold a CRC-32C and one message. */
public final class StateFiles {
    private StateFiles() {}

    /** A file was read without an I/O error, and its content is wrong. */
    public static final class CorruptionException extends IOException {
        public CorruptionException(String message, @Nullable Throwable cause) {
            super(message, cause);
        }
    }

    public static void writeMessage(Path file, MessageLite message) throws IOException {
        byte[] body = message.toByteArray();
        Path temporary = file.resolveSibling("partial.tmp");
        Files.write(
                temporary,
                ByteBuffer.allocate(Integer.BYTES + body.length)
                        .putInt(computeChecksum(ByteBuffer.wrap(body)))
                        .put(body)
                        .array());
        syncPath(temporary);
        Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
        syncPath(file.resolveSibling("."));
    }

    public static <T> T readMessage(Path file, Parser<T> parser) throws IOException {
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
        if (content.remaining() < Integer.BYTES || content.getInt() != computeChecksum(content.slice())) {
            throw new CorruptionException(file + " does not match its checksum", null);
        }
        return parser.parseFrom(content);
    }

    /** Forces a file or a directory to the disk. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
