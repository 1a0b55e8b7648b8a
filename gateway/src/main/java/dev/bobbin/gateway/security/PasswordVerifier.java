package dev.bobbin.gateway.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import at.favre.lib.crypto.bcrypt.BCrypt;
import at.favre.lib.crypto.bcrypt.LongPasswordStrategies;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.BiPredicate;

/** Compares passwords with bcrypt hashes, and caches the matches. It outlives the reloads of a {@link PasswordFile}. */
final class PasswordVerifier {
    private static final int MAX_CACHED_PASSWORDS = 10_000;
    private static final BCrypt.Verifyer VERIFIER =
            BCrypt.verifyer(null, LongPasswordStrategies.truncate(BCrypt.Version.VERSION_2Y));

    /** A client sends its password with every poll, and bcrypt takes tens of milliseconds. */
    private final Cache<HashCode, Boolean> verified =
            Caffeine.newBuilder().maximumSize(MAX_CACHED_PASSWORDS).build();

    private final HashFunction cacheKeyFunction =
            Hashing.hmacSha256(UUID.randomUUID().toString().getBytes(UTF_8));
    /** Limits concurrent bcrypt checks, which leaves cores for authenticated clients while others guess passwords. */
    private final Semaphore verifications =
            new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 2), true);

    private final BiPredicate<String, String> comparison;

    PasswordVerifier() {
        this((password, hash) -> VERIFIER.verify(password.toCharArray(), hash).verified);
    }

    PasswordVerifier(BiPredicate<String, String> comparison) {
        this.comparison = comparison;
    }

    /** @param isOwnHash false if {@code hash} is another user's, which never matches but takes the same time */
    boolean verifyPassword(String user, String password, String hash, boolean isOwnHash) throws InterruptedException {
        HashCode cacheKey = cacheKeyFunction.hashString(hash + user + ":" + password, UTF_8);
        if (isOwnHash && verified.getIfPresent(cacheKey) != null) {
            return true;
        }
        verifications.acquire();
        try {
            boolean valid = (verified.getIfPresent(cacheKey) != null || comparison.test(password, hash)) && isOwnHash;
            if (valid) {
                verified.put(cacheKey, true);
            }
            return valid;
        } finally {
            verifications.release();
        }
    }
}
