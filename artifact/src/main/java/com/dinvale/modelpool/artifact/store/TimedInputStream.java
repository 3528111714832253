package com.dinvale.modelpool.artifact.store;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Closes a response body when one read takes too long. The JDK's HTTP client limits only the wait for the headers. */
final class TimedInputStream extends InputStream {
    private final InputStream body;
    private final Duration timeout;
    private volatile boolean timedOut;

    TimedInputStream(InputStream body, Duration timeout) {
        this.body = body;
        this.timeout = timeout;
    }

    @Override
    public int read() throws IOException {
        byte[] buffer = new byte[1];
        return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        Future<?> timer = ForkJoinPool.commonPool()
                .schedule(
                        () -> {
                            timedOut = true;
                            body.close();
                            return true;
                        },
                        timeout.toNanos(),
                        TimeUnit.NANOSECONDS);
        try {
            int count = body.read(buffer, offset, length);
            if (!timedOut) {
                return count;
            }
        } catch (IOException e) {
            if (!timedOut) {
                throw e;
            }
        } finally {
            timer.cancel(false);
        }
        throw new HttpTimeoutException("the store sent nothing for " + timeout.toSeconds() + " s");
    }

    @Override
    public void close() throws IOException {
        body.close();
    }
}
