package com.dinvale.modelpool.controller.admin;

/** Ends an admin call with an HTTP status and the body <code>{"error": message}</code>. */
public final class AdminException extends RuntimeException {
    private final int status;

    public AdminException(int status, String message) {
        super(message);
        this.status = status;
    }

    public int getStatus() {
        return status;
    }
}
