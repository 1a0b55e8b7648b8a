package dev.bobbin.http.protocol;

import dev.bobbin.core.session.Session;
import dev.bobbin.http.HttpCall;
import java.util.Optional;

/**
 * The result types that a client can decode. A client that attaches to a query can differ in this from the one that submitted it, and
 * states it only in its POST, so its URLs carry the values.
 *
 * @param parametricDatetime whether it expects time and timestamp types with their precision
 * @param number whether it knows the type {@code number}, which others get as {@code varchar}
 */
public record TypeCapabilities(boolean parametricDatetime, boolean number) {
    private static final String DATETIME_PARAMETER = "parametricDatetime";
    private static final String NUMBER_PARAMETER = "numberType";

    public static TypeCapabilities of(Session session) {
        return new TypeCapabilities(
                session.clientCapabilities().contains("PARAMETRIC_DATETIME"),
                session.clientCapabilities().contains("NUMBER"));
    }

    /** Returns the values in the URL of {@code call}, which only an attached client has. */
    public static Optional<TypeCapabilities> findInUrl(HttpCall call) {
        return call.findQueryParameter(DATETIME_PARAMETER)
                .map(datetime -> new TypeCapabilities(
                        Boolean.parseBoolean(datetime),
                        call.findQueryParameter(NUMBER_PARAMETER).isPresent()));
    }

    public String formatQueryString() {
        return "?" + DATETIME_PARAMETER + "=" + parametricDatetime + (number ? "&" + NUMBER_PARAMETER + "=true" : "");
    }

    /** Returns the query string that passes the values of {@code call} on to the next URL. It is empty if there are none. */
    public static String copyQueryString(HttpCall call) {
        return findInUrl(call).map(TypeCapabilities::formatQueryString).orElse("");
    }
}
