package com.dinvale.modelpool.gateway.frontend.codec;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/** Appends to a buffer through a small array, because each call of a buffer costs as much as copying 100 bytes. */
class StagedWriter {
    private static final int MAX_STAGED_BYTES = 4096;

    /** The most that {@link #reserveBytes} may be asked for. */
    static final int MIN_STAGED_BYTES = 512;

    final ByteBuf target;
    byte[] staged = new byte[MIN_STAGED_BYTES];
    int stagedCount;

    /** The writer index of {@link #target}. */
    private int flushedIndex;

    StagedWriter(ByteBuf target) {
        this.target = target;
        flushedIndex = target.writerIndex();
    }

    /** Returns the index that the next byte gets in the buffer. */
    final int getIndex() {
        return flushedIndex + stagedCount;
    }

    /** Writes the staged bytes to the buffer, and returns that. The caller must not append to it. */
    final ByteBuf flush() {
        if (stagedCount > 0) {
            flushedIndex = target.writeBytes(staged, 0, stagedCount).writerIndex();
            stagedCount = 0;
        }
        return target;
    }

    /** Makes space for {@code byteCount} bytes in {@link #staged}. */
    final void reserveBytes(int byteCount) {
        if (staged.length - stagedCount < byteCount) {
            flush();
            if (flushedIndex > MAX_STAGED_BYTES && staged.length < MAX_STAGED_BYTES) {
                staged = new byte[MAX_STAGED_BYTES];
            }
        }
    }

    final void writeByte(int value) {
        reserveBytes(1);
        staged[stagedCount++] = (byte) value;
    }

    /** Writes the low {@code byteCount} bytes of {@code value}. */
    final void writeLittleEndian(long value, int byteCount) {
        reserveBytes(Long.BYTES);
        setLittleEndian(stagedCount, value, byteCount);
        stagedCount += byteCount;
    }

    /** Replaces four bytes that one call of {@link #writeLittleEndian} has written at {@code index}. */
    final void setIntLittleEndian(int index, int value) {
        if (index < flushedIndex) {
            target.setIntLE(index, value);
        } else {
            setLittleEndian(index - flushedIndex, value, Integer.BYTES);
        }
    }

    private void setLittleEndian(int stagedIndex, long value, int byteCount) {
        for (int offset = 0; offset < byteCount; offset++) {
            staged[stagedIndex + offset] = (byte) (value >>> (Byte.SIZE * offset));
        }
    }

    final void writeBytes(byte[] source, int index, int byteCount) {
        if (byteCount <= staged.length - stagedCount) {
            System.arraycopy(source, index, staged, stagedCount, byteCount);
            stagedCount += byteCount;
        } else {
            flushedIndex = flush().writeBytes(source, index, byteCount).writerIndex();
        }
    }

    final void writeBytes(ByteBuf source, int index, int byteCount) {
        if (byteCount <= staged.length - stagedCount) {
            source.getBytes(index, staged, stagedCount, byteCount);
            stagedCount += byteCount;
        } else {
            flushedIndex = flush().writeBytes(source, index, byteCount).writerIndex();
        }
    }

    /** Consumes {@code source}. */
    final void writeBytes(ByteBuffer source) {
        int byteCount = source.remaining();
        if (byteCount <= staged.length - stagedCount) {
            source.get(staged, stagedCount, byteCount);
            stagedCount += byteCount;
        } else {
            flushedIndex = flush().writeBytes(source).writerIndex();
        }
    }

    /** {@code text} has at most {@link #MIN_STAGED_BYTES} characters, all of them ASCII. */
    @SuppressWarnings("deprecation") // That method copies the low byte of each character.
    final void writeAscii(String text) {
        reserveBytes(text.length());
        text.getBytes(0, text.length(), staged, stagedCount);
        stagedCount += text.length();
    }
}
