package com.dinvale.modelpool.gateway.frontend.codec;

import com.dinvale.modelpool.api.pool.ModelSchema;

/** The size limits of inference requests and replies. */
public final class Limits {
    /** Applies to a body as sent, after decompression, and to its decoded tensors. */
    public static final int MAX_REQUEST_BYTES = ModelSchema.MAX_REQUEST_BYTES;

    public static final int MAX_REPLY_BYTES = 80 << 20;
    /** Bodies up to this size are decoded and encoded on the event loop. */
    public static final int INLINE_BYTES = ModelSchema.MAX_SMALL_BODY_BYTES;

    public static final int MAX_TENSOR_COUNT = 1024;
    /** Applies to model names, versions, request ids and tensor names. */
    public static final int MAX_TEXT_BYTES = 1024;

    private Limits() {}

    /** Throws unless one more tensor fits beside {@code tensorCount} others. */
    static void checkTensorCount(String field, int tensorCount) {
        if (tensorCount >= MAX_TENSOR_COUNT) {
            throw new TooLargeException("'" + field + "' has more than " + MAX_TENSOR_COUNT + " entries");
        }
    }
}
