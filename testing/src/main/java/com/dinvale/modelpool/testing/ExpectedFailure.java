package com.dinvale.modelpool.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. The test runs, and is reported as skipped if it fails with {@link #message}. It
 * fails if it passes, or if it fails in any other way.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("expected-failure")
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
    /** The name of the bug's file in {@code journal/bugs/}. */
    String journal();

    /** A substring of the message of the failure that the bug causes. */
    String message();
}
