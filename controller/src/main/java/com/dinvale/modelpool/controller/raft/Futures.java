package com.dinvale.modelpool.controller.raft;

import com.dinvale.modelpool.api.OperationFailedException;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Helpers for the results of asynchronous calls. */
public final class Futures {
    private Futures() {}

    public static Throwable unwrapFailure(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }

    /** Waits for {@code future}, and throws its own exception if that is unchecked. */
    @SuppressWarnings("UnusedException") // The wrapper adds nothing.
    public static <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause
                    ? cause
                    : new OperationFailedException(String.valueOf(e.getCause()), e);
        }
    }

    public static <T> T parseBody(Parser<T> parser, ByteString body) {
        try {
            return parser.parseFrom(body);
        } catch (InvalidProtocolBufferException e) {
            throw new OperationFailedException("malformed controller message: " + e.getMessage(), e);
        }
    }
}
