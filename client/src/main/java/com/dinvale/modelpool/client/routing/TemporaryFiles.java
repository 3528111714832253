package com.dinvale.modelpool.client.routing;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;

/** Files without a name, for responses that do not fit the {@link BufferBudget}. */
public final class TemporaryFiles {
    private TemporaryFiles() {}

    public static FileChannel openFile() throws IOException {
        return FileChannel.open(Files.createTempFile("modelpool-result", null), READ, WRITE, DELETE_ON_CLOSE);
    }

    /** The mapping ends with the buffer's last reference, which may outlive {@code file}. {@code onUnmapped} runs then. */
    @SuppressWarnings("MustBeClosedChecker")
    public static ByteBuf mapFile(FileChannel file, Runnable onUnmapped) throws IOException {
        Arena arena = Arena.ofShared();
        ByteBuffer mapped =
                file.map(FileChannel.MapMode.READ_WRITE, 0, file.size(), arena).asByteBuffer();
        return new UnpooledDirectByteBuf(UnpooledByteBufAllocator.DEFAULT, mapped, mapped.capacity()) {
            @Override
            protected void deallocate() {
                super.deallocate();
                arena.close();
                onUnmapped.run();
            }
        };
    }
}
