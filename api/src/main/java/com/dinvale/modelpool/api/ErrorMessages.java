package com.dinvale.modelpool.api;

import java.net.UnknownHostException;
import java.nio.file.FileSystemException;
import java.util.Locale;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;

/** Turns exceptions into text for an operator, who has no use for the names of Java classes. */
public final class ErrorMessages {
    private ErrorMessages() {}

    /** Cuts the middle out of a long message, because a traceback has its cause at the end. */
    public static String abbreviateMessage(String message, int maxLength) {
        String gap = " ... ";
        int headLength = (maxLength - gap.length()) / 2;
        return message.length() <= maxLength
                ? message
                : message.substring(0, headLength)
                        + gap
                        + message.substring(message.length() - (maxLength - gap.length() - headLength));
    }

    public static String describeError(Throwable error) {
        String message = error.getMessage();
        Throwable cause = error.getCause();
        if (cause != null && cause.toString().equals(message)) {
            return describeError(cause);
        }
        if (error instanceof SSLException) {
            return (error instanceof SSLHandshakeException ? "the TLS handshake failed: " : "TLS failed: ") + message;
        }
        // These have only a file or a host as their message, and the cause in their type.
        boolean namesOnlySubject = error instanceof UnknownHostException
                || (error instanceof FileSystemException fileError && fileError.getReason() == null);
        if (message != null && !namesOnlySubject) {
            return message;
        }
        String words = error.getClass()
                .getSimpleName()
                .replaceFirst("^Connect(?=Exception)", "ConnectionFailed")
                .replaceFirst("^EOF", "UnexpectedEndOfInput")
                .replaceFirst("^(IO|Runtime)?Exception$", "UnknownCause")
                .replaceFirst("(Exception|Error)$", "")
                .replaceAll("(?<=[a-z])(?=[A-Z])", " ")
                .toLowerCase(Locale.ROOT);
        return message != null ? words + ": " + message : cause != null ? words + ": " + describeError(cause) : words;
    }
}
