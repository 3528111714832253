package com.dinvale.modelpool.api;

import tools.jackson.core.JacksonException;
import tools.jackson.core.TokenStreamLocation;

/** Describes what is wrong with a JSON document, without Jackson's advice to programmers. */
public final class JsonErrors {
    private JsonErrors() {}

    /** Returns the line, the column and the cause. */
    public static String describeError(JacksonException error) {
        String cause = String.valueOf(error.getOriginalMessage())
                .replaceFirst("^Trailing token.*", "text follows the end of the document")
                .replaceFirst("^No content to map.*", "the document is empty")
                .replaceFirst("maybe a \\(non-standard\\) comment\\?.*", "JSON has no comments")
                .replaceFirst("(, | |: )(\\()?[Ee]nable [`'].*", "")
                .replaceFirst(", from `[^`]*`", "")
                .replaceAll("\\[Source: [^;]*; ([^\\]]*)\\]", "$1")
                .replaceAll("`(\\w+\\.)+(\\w+)`", "$2");
        TokenStreamLocation location = error.getLocation();
        return location == null || location.getLineNr() < 1
                ? cause
                : "line " + location.getLineNr() + ", column " + location.getColumnNr() + ": " + cause;
    }
}
