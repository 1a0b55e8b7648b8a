package dev.bobbin.gateway.security;

import com.google.common.base.Strings;
import dev.bobbin.core.config.SecurityConfig;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.http.HttpStatusException;
import dev.bobbin.http.protocol.ProtocolHeaders;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpStatus;

/**
 * The sender of a request.
 *
 * @param authenticated false if the gateway has no authentication, in which case everybody is an administrator
 */
public record Principal(String user, boolean authenticated, boolean admin) {
    public void requireAdmin() {
        if (!admin) {
            throw new HttpStatusException(
                    HttpStatus.FORBIDDEN_403,
                    "User %s is not in %s".formatted(user, SecurityConfig.ADMIN_USERS.name()));
        }
    }

    public boolean hasAccess(String owner) {
        return admin || user.equals(owner);
    }

    public void requireAccess(QueryId queryId, String owner) {
        if (!hasAccess(owner)) {
            throw new HttpStatusException(
                    HttpStatus.FORBIDDEN_403, "Query %s does not belong to user %s".formatted(queryId, user));
        }
    }

    /** Returns the headers that make a coordinator refuse another user's query. */
    public HttpFields.Mutable createOwnerHeaders() {
        return admin ? HttpFields.build() : HttpFields.build().add(ProtocolHeaders.REQUIRED_OWNER, user);
    }

    /** Returns the headers with the session's user: this one, or any that an administrator names. */
    public HttpFields applySessionUser(HttpFields headers) {
        String requested =
                Strings.nullToEmpty(headers.get(ProtocolHeaders.USER)).strip();
        if (!admin && !requested.isEmpty() && !requested.equals(user)) {
            throw new BobbinException(
                    StandardErrorCode.PERMISSION_DENIED,
                    "User %s cannot run a query as user %s".formatted(user, requested));
        }
        return authenticated
                ? HttpFields.build(headers).put(ProtocolHeaders.USER, requested.isEmpty() ? user : requested)
                : headers;
    }
}
