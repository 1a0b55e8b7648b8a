package dev.bobbin.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks the test of a known issue of the manual. The test asserts the correct behavior, and must end with an
 * {@link AssertionError}. It fails the build if it passes or throws anything else.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
    /** The name of the bug. */
    String value();

    /** Whether the test may also pass, because it cannot force the race that shows the bug. */
    boolean isIntermittent() default false;
}
