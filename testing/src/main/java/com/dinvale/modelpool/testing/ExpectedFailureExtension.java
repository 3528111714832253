package com.dinvale.modelpool.testing;

import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure} for plain and parameterized tests. */
final class ExpectedFailureExtension implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> invocation,
            ReflectiveInvocationContext<Method> method,
            ExtensionContext context) {
        ExpectedFailure expected = method.getExecutable().getAnnotation(ExpectedFailure.class);
        runTest(invocation::proceed, expected.journal(), expected.message());
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<@Nullable Void> invocation,
            ReflectiveInvocationContext<Method> method,
            ExtensionContext context) {
        interceptTestMethod(invocation, method, context);
    }

    static void runTest(Executable test, String journal, String message) {
        if (!Files.isRegularFile(Path.of(System.getProperty("modelpool.checkout"), "journal/bugs", journal))) {
            throw new AssertionError("journal/bugs/" + journal + " does not exist");
        }
        try {
            test.execute();
        } catch (Throwable failure) {
            if (message.isBlank() || !String.valueOf(failure.getMessage()).contains(message)) {
                throw new AssertionError("expected a failure with \"" + message + "\", but got " + failure, failure);
            }
            throw new TestAbortedException("failed as expected; see journal/bugs/" + journal, failure);
        }
        throw new AssertionError(
                "the test passes; remove @ExpectedFailure and the known issue, and update journal/bugs/" + journal);
    }
}
