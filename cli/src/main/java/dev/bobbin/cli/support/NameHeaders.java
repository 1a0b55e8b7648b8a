package dev.bobbin.cli.support;

import com.google.common.base.CharMatcher;
import okhttp3.Request;

/** Sets the headers that name a user, catalog or schema. The protocol does not encode them, and OkHttp by default refuses all but ASCII. */
public final class NameHeaders {
    private static final CharMatcher LATIN_1 = CharMatcher.inRange(' ', '~').or(CharMatcher.inRange('¡', 'ÿ'));

    private NameHeaders() {}

    /** The value is sent as UTF-8, which a gateway recognizes. */
    public static Request setName(Request request, String headerName, String value) {
        if (!LATIN_1.matchesAllOf(value)) {
            throw new CommandException(
                    "The name '%s' cannot be sent, because the header %s holds only printable Latin-1 text"
                            .formatted(value, headerName));
        }
        return request.newBuilder()
                .headers(request.headers()
                        .newBuilder()
                        .removeAll(headerName)
                        .addUnsafeNonAscii(headerName, value)
                        .build())
                .build();
    }
}
