package dev.bobbin.gateway.login;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.html.HtmlEscapers;
import dev.bobbin.http.HttpReply;
import org.eclipse.jetty.http.HttpStatus;

/** The form with which a user gives their token to the client that has created a login link. No other site can frame or submit it. */
final class ConfirmationPage {
    static final String FORM_PATH = "/oauth2/confirm";
    static final String SECRET_FIELD = "confirmation";
    static final String ALLOW_FIELD = "allow";

    private ConfirmationPage() {}

    /** @param secret URL-safe text */
    static HttpReply createReply(String user, String secret) {
        String page =
                """
                <!doctype html>
                <html lang="en">
                <title>Confirm the login to Bobbin</title>
                <h1>Let a client use Bobbin as %1$s?</h1>
                <p>Allow it only if your own client, such as a SQL tool or a script, has just opened or printed this link.</p>
                <p><strong>If somebody sent you the link, deny it: the sender would get all your access.</strong></p>
                <form method="post" action="%2$s">
                <input type="hidden" name="%3$s" value="%4$s">
                <button name="%5$s" value="false">Deny</button>
                <button name="%5$s" value="true">Allow</button>
                </form>
                </html>
                """.formatted(HtmlEscapers.htmlEscaper().escape(user), FORM_PATH, SECRET_FIELD, secret, ALLOW_FIELD);
        return HttpReply.ofContent(HttpStatus.OK_200, "text/html; charset=utf-8", page.getBytes(UTF_8))
                .withHeader(
                        "Content-Security-Policy", "default-src 'none'; form-action 'self'; frame-ancestors 'none'");
    }
}
