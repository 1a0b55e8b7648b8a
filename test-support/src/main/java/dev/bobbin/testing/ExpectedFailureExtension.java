package dev.bobbin.testing;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Inverts the outcome of a test that is marked with {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        expectFailure(invocation, method.getExecutable().getAnnotation(ExpectedFailure.class));
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(invocation, method, context);
    }

    static void expectFailure(Invocation<@Nullable Void> invocation, ExpectedFailure bug) throws Throwable {
        try {
            invocation.proceed();
        } catch (AssertionError expected) {
            System.out.println("Expected failure of " + bug.value() + ": " + expected.getMessage());
            return;
        }
        if (!bug.isIntermittent()) {
            throw new AssertionError("The test of " + bug.value()
                    + " passed. If the bug is fixed, remove @ExpectedFailure and its known issue.");
        }
    }
}
