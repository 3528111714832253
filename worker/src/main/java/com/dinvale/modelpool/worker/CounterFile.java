package com.dinvale.modelpool.worker;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A text file of the kernel's counters, which stays open and is parsed as bytes. Reading it as lines of text cost a worker
 * ten times as much as the system call (journal/shedding-beside-idle-cpus.md). Confined to one thread.
 */
final class CounterFile {
    private final File path;
    private byte[] bytes = new byte[128];

    /** Opened by the first read, so that {@code /proc/thread-self} is the reading thread. */
    private @Nullable RandomAccessFile file;

    private int length;
    private int index;

    CounterFile(Path path) {
        this.path = path.toFile();
    }

    /** Reads the present contents, and starts parsing at the first line. */
    void readContents() throws IOException {
        if (file == null) {
            file = new RandomAccessFile(path, "r");
        }
        file.seek(0);
        length = file.read(bytes);
        index = 0;
        if (length == bytes.length) {
            bytes = new byte[4 * length];
            readContents();
        }
    }

    /** Moves to the next line. Returns false if there is none. */
    boolean skipLine() {
        while (index < length && bytes[index] != '\n') {
            index++;
        }
        return ++index < length;
    }

    /** Moves past {@code prefix} and returns true if the remaining text starts with it. */
    boolean skipPrefix(String prefix) {
        for (int offset = 0; offset < prefix.length(); offset++) {
            if (index + offset >= length || bytes[index + offset] != prefix.charAt(offset)) {
                return false;
            }
        }
        index += prefix.length();
        return true;
    }

    /** Parses the digits after any spaces. Returns 0 if there are none. */
    long parseNumber() {
        while (index < length && bytes[index] == ' ') {
            index++;
        }
        long number = 0;
        while (index < length && bytes[index] >= '0' && bytes[index] <= '9') {
            number = 10 * number + (bytes[index++] - '0');
        }
        return number;
    }
}
