package com.dinvale.modelpool.artifact;

import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Interprets the error replies of a store. */
public final class StoreErrors {
    /** 307 is what S3 answers for a new bucket, until its name resolves to the right region. */
    private static final Set<Integer> TRANSIENT_STATUSES = Set.of(307, 408, 429);

    /** These come with a status of 400 or 409. The next request reads the credentials again. */
    private static final Set<String> TRANSIENT_CODES =
            Set.of("RequestTimeout", "BadDigest", "IncompleteBody", "OperationAborted", "ExpiredToken");

    private StoreErrors() {}

    /** Returns whether the same request may succeed later. {@code errorCode} is S3's, or empty. */
    public static boolean isTransient(int status, String errorCode) {
        return (status >= 500 && status != 501)
                || TRANSIENT_STATUSES.contains(status)
                || TRANSIENT_CODES.contains(errorCode);
    }

    /** Returns the text of an element of an S3 error document, or an empty string. Other elements may quote a signature. */
    public static String findElement(String document, String name) {
        Matcher matcher = Pattern.compile("<" + name + ">([^<]*)</").matcher(document);
        return matcher.find() ? matcher.group(1) : "";
    }
}
