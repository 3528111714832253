package com.dinvale.modelpool.cli.deploy;

import java.io.Console;
import java.util.Locale;
import java.util.function.LongConsumer;

/** Shows on standard error how many bytes of a long step are done: as a bar on a terminal, and otherwise as a few lines. */
final class ProgressBar implements LongConsumer, AutoCloseable {
    private static final int WIDTH = 30;

    private final String title;
    private final long totalBytes;
    private final boolean terminal;
    private final long startNanos = System.nanoTime();
    private long printedNanos = startNanos;
    private long doneBytes;

    @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again if there is no terminal.
    ProgressBar(String title, long totalBytes) {
        this.title = title;
        this.totalBytes = Math.max(1, totalBytes);
        Console console = System.console();
        terminal = console != null && console.isTerminal();
    }

    /** Adds {@code byteCount} to the bytes that are done. */
    @Override
    public synchronized void accept(long byteCount) {
        doneBytes = Math.min(totalBytes, doneBytes + byteCount);
        long nowNanos = System.nanoTime();
        if (nowNanos - printedNanos < (terminal ? 100_000_000L : 5_000_000_000L)) {
            return;
        }
        printedNanos = nowNanos;
        int filled = (int) (WIDTH * doneBytes / totalBytes);
        System.err.printf(
                Locale.ROOT,
                "%s%s [%s%s] %3d%% of %s, %s/s%s",
                terminal ? "\r" : "",
                title,
                "=".repeat(filled),
                " ".repeat(WIDTH - filled),
                100 * doneBytes / totalBytes,
                formatBytes(totalBytes),
                formatBytes((long) (doneBytes * 1e9 / (double) (nowNanos - startNanos))),
                terminal ? "\033[K" : "\n");
    }

    static String formatBytes(long byteCount) {
        int exponent = Math.min(4, (63 - Long.numberOfLeadingZeros(byteCount | 1)) / 10);
        return exponent == 0
                ? byteCount + " B"
                : String.format(
                        Locale.ROOT, "%.1f %ciB", byteCount / Math.pow(1024, exponent), " KMGT".charAt(exponent));
    }

    @Override
    public synchronized void close() {
        if (terminal && printedNanos != startNanos) {
            System.err.print("\r\033[K");
        }
    }
}
