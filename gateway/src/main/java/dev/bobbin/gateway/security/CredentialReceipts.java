package dev.bobbin.gateway.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import java.net.URI;
import java.security.MessageDigest;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A receipt in a statement's URL proves to any gateway that one has accepted the same credentials before, and for which user. It lets a
 * client whose password or signing key was revoked follow its write to the outcome, where status 401 would report a false failure.
 */
public final class CredentialReceipts {
    private static final char SEPARATOR = '~';
    private static final Pattern RECEIPT = Pattern.compile(SEPARATOR + "[^/]*");
    private static final int SIGNATURE_LENGTH = 32;
    private static final BaseEncoding USER_ENCODING = BaseEncoding.base64Url().omitPadding();

    private final HashFunction signatureFunction;

    CredentialReceipts(String sharedSecret) {
        signatureFunction = Hashing.hmacSha256(("credential-receipt:" + sharedSecret).getBytes(UTF_8));
    }

    /** Returns a slug, or a path that has one, without the receipt. */
    public static String removeReceipt(String text) {
        return RECEIPT.matcher(text).replaceFirst("");
    }

    /** Returns the path of a page with {@code receipt} after its slug, which precedes the token. */
    public static String addReceipt(String pagePath, String receipt) {
        return new StringBuilder(pagePath)
                .insert(URI.create(pagePath).getRawPath().lastIndexOf('/'), receipt)
                .toString();
    }

    /** Returns the suffix for a slug. */
    String createReceipt(String user, String authorization) {
        String signature =
                signatureFunction.hashString(user + "\n" + authorization, UTF_8).toString();
        return SEPARATOR + signature.substring(0, SIGNATURE_LENGTH) + USER_ENCODING.encode(user.getBytes(UTF_8));
    }

    /** Returns the user of the receipt in {@code slug}, if that was created for {@code authorization}. */
    Optional<String> verifyReceipt(String slug, String authorization) {
        String receipt = slug.substring(removeReceipt(slug).length());
        return Optional.of(receipt.substring(Math.min(receipt.length(), 1 + SIGNATURE_LENGTH)))
                .filter(USER_ENCODING::canDecode)
                .map(encodedUser -> new String(USER_ENCODING.decode(encodedUser), UTF_8))
                .filter(user -> MessageDigest.isEqual(
                        createReceipt(user, authorization).getBytes(UTF_8), receipt.getBytes(UTF_8)));
    }
}
