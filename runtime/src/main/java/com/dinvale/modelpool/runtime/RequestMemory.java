package com.dinvale.modelpool.runtime;

/** Enforces the memory limit of an ONNX model's requests. Thread-safe. */
interface RequestMemory {
    /** Called on the request's thread. {@code stopAction} runs on any thread, and never after the close. */
    Registration registerRequest(RequestControl control, long inputBytes, Runnable stopAction);

    /** One running request. */
    interface Registration extends AutoCloseable {
        boolean hasExceededMemory();

        @Override
        void close();
    }
}
