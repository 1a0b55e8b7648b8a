package dev.bobbin.testing;

import static dev.bobbin.testing.ExpectedFailureExtension.expectFailure;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ExpectedFailureExtensionTest {
    @Test
    @ExpectedFailure("example")
    void acceptsFailedAssertion() {
        fail("the bug shows");
    }

    @Test
    @ExpectedFailure(value = "intermittent example", isIntermittent = true)
    void acceptsFailedAssertionOfIntermittentBug() {
        fail("the bug shows");
    }

    @Test
    void acceptsPassOnlyOfIntermittentBug() {
        assertThatThrownBy(() -> expectFailure(() -> null, getAnnotation("acceptsFailedAssertion")))
                .hasMessageContaining("The test of example passed");
        assertThatCode(() -> expectFailure(() -> null, getAnnotation("acceptsFailedAssertionOfIntermittentBug")))
                .doesNotThrowAnyException();
    }

    @Test
    void reportsOtherExceptions() {
        IOException failure = new IOException("the set-up failed");
        assertThatThrownBy(() -> expectFailure(
                        () -> {
                            throw failure;
                        },
                        getAnnotation("acceptsFailedAssertion")))
                .isSameAs(failure);
    }

    private ExpectedFailure getAnnotation(String methodName) throws NoSuchMethodException {
        return getClass().getDeclaredMethod(methodName).getAnnotation(ExpectedFailure.class);
    }
}
