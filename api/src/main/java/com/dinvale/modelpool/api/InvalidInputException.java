package com.dinvale.modelpool.api;

/** Input from a user is wrong; the message names the cause. The command line exits with status 2. */
public class InvalidInputException extends RuntimeException {
    public InvalidInputException(String message) {
        super(message);
    }

    public InvalidInputException(String message, Throwable cause) {
        super(message, cause);
    }
}
