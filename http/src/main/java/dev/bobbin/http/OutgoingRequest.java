package dev.bobbin.http;

import java.util.function.LongPredicate;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpStatus;

/**
 * A request that can be sent any number of times, to any server.
 *
 * @param responseAdmission gets the response's {@code Content-Length} before its body is buffered. If it returns false, the response
 *     is discarded and the reply has the status {@link #RESPONSE_REFUSED_STATUS}.
 */
public record OutgoingRequest(
        String method, String pathAndQuery, HttpFields headers, String body, LongPredicate responseAdmission) {
    public static final int RESPONSE_REFUSED_STATUS = HttpStatus.TOO_MANY_REQUESTS_429;

    public OutgoingRequest(String method, String pathAndQuery, HttpFields headers, String body) {
        this(method, pathAndQuery, headers, body, _ -> true);
    }

    public OutgoingRequest withResponseAdmission(LongPredicate admission) {
        return new OutgoingRequest(method, pathAndQuery, headers, body, admission);
    }

    public static OutgoingRequest of(String method, String pathAndQuery) {
        return new OutgoingRequest(method, pathAndQuery, HttpFields.EMPTY, "");
    }
}
