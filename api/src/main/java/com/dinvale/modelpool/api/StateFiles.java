package com.dinvale.modelpool.api;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/** Durable files that hold a CRC-32C and one message. */
public final class StateFiles {
    private static final int BUFFER_BYTES = 32 << 10;

    private StateFiles() {}

    /** A file was read without an I/O error, and its content is wrong. */
    public static final class CorruptionException extends IOException {
        public CorruptionException(String message, @Nullable Throwable cause) {
            super(message, cause);
        }
    }

    /** Serializes the message of a file. */
    public interface StreamWriter {
        void writeTo(CodedOutputStream output) throws IOException;
    }

    /** Parses the message of a file. */
    public interface StreamReader<T> {
        T readFrom(CodedInputStream input) throws IOException;
    }

    public static void writeMessage(Path file, MessageLite message) throws IOException {
        writeStream(file, message::writeTo);
    }

    /** Holds only a buffer of the file in memory. */
    public static void writeStream(Path file, StreamWriter writer) throws IOException {
        Path temporary = file.resolveSibling("partial.tmp");
        try (FileChannel channel = FileChannel.open(temporary, CREATE, TRUNCATE_EXISTING, WRITE)) {
            OutputStream stream = Channels.newOutputStream(channel.position(Integer.BYTES));
            CRC32C checksum = new CRC32C();
            CodedOutputStream output =
                    CodedOutputStream.newInstance(new CheckedOutputStream(stream, checksum), BUFFER_BYTES);
            writer.writeTo(output);
            output.flush();
            channel.position(0);
            stream.write(ByteBuffer.allocate(Integer.BYTES)
                    .putInt((int) checksum.getValue())
                    .array());
            channel.force(true);
        }
        Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
        syncPath(file.resolveSibling("."));
    }

    public static <T> T readMessage(Path file, Parser<T> parser) throws IOException {
        return readStream(file, parser::parseFrom);
    }

    /** Checks the whole file before {@code reader} gets it, and holds only a buffer of it in memory. */
    public static <T> T readStream(Path file, StreamReader<T> reader) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            InputStream stream = Channels.newInputStream(channel);
            ByteBuffer header = ByteBuffer.wrap(stream.readNBytes(Integer.BYTES));
            CRC32C checksum = new CRC32C();
            new CheckedInputStream(stream, checksum).transferTo(OutputStream.nullOutputStream());
            if (header.remaining() < Integer.BYTES || header.getInt() != (int) checksum.getValue()) {
                throw new CorruptionException(file + " does not match its checksum", null);
            }
            channel.position(Integer.BYTES);
            return reader.readFrom(CodedInputStream.newInstance(stream, BUFFER_BYTES));
        }
    }

    /** Forces a file or a directory to the disk. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
