package dev.bobbin.http.protocol;

import dev.bobbin.core.session.Session;
import dev.bobbin.http.HttpCall;
import java.util.Optional;

/**
 * Whether a client expects time and timestamp types with their precision. A client that attaches to a query can differ in this
 * from the one that submitted it, and states it only in its POST, so its URLs carry the value.
 */
public final class DatetimeCapability {
    private static final String CAPABILITY_NAME = "PARAMETRIC_DATETIME";
    private static final String PARAMETER_NAME = "parametricDatetime";

    private DatetimeCapability() {}

    public static boolean isParametric(Session session) {
        return session.clientCapabilities().contains(CAPABILITY_NAME);
    }

    /** Returns the value in the URL of {@code call}, which only an attached client has. */
    public static Optional<Boolean> findInUrl(HttpCall call) {
        return call.findQueryParameter(PARAMETER_NAME).map(Boolean::parseBoolean);
    }

    public static String formatQueryString(boolean parametric) {
        return "?" + PARAMETER_NAME + "=" + parametric;
    }

    /** Returns the query string that passes the value of {@code call} on to the next URL. It is empty if there is no value. */
    public static String copyQueryString(HttpCall call) {
        return findInUrl(call).map(DatetimeCapability::formatQueryString).orElse("");
    }
}
