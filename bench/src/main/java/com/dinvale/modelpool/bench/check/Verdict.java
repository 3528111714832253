package com.dinvale.modelpool.bench.check;

import java.util.List;

/** The result of checking one promise, with the first few violations. */
public record Verdict(
        String promise, String title, Status status, String evidence, long violationCount, List<String> violations) {
    public enum Status {
        HELD,
        VIOLATED,
        /** Nothing in the history falls under the promise. */
        NOT_EXERCISED
    }
}
