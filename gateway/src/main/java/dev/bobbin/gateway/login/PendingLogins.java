package dev.bobbin.gateway.login;

import com.google.common.util.concurrent.RateLimiter;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.util.Deadline;
import java.time.Duration;
import java.util.Optional;

/** Passes the encrypted result of a login from the gateway that the browser has reached to the one that the client polls. */
final class PendingLogins {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final Database database;

    /** Anybody can poll, which must not overload the store. */
    private final RateLimiter readLimiter = RateLimiter.create(200);

    PendingLogins(Database database) {
        this.database = database;
    }

    /** The first result for {@code loginId} stays. */
    void saveResult(String loginId, String encryptedResult) {
        long nowEpochMillis = System.currentTimeMillis();
        database.update("DELETE FROM pending_login WHERE expiry_epoch_millis < ?", nowEpochMillis);
        database.update(
                "INSERT INTO pending_login (login_id, encrypted_result, expiry_epoch_millis) VALUES (?, ?, ?) ON CONFLICT (login_id) DO NOTHING",
                loginId,
                encryptedResult,
                nowEpochMillis + OpenIdLogin.LOGIN_TIMEOUT.toMillis());
    }

    Optional<String> awaitResult(String loginId, Deadline deadline) throws InterruptedException {
        while (!deadline.hasPassed()) {
            Optional<String> result = readLimiter.tryAcquire() ? findResult(loginId) : Optional.empty();
            if (result.isPresent()) {
                return result;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return Optional.empty();
    }

    void deleteResult(String loginId) {
        database.update("DELETE FROM pending_login WHERE login_id = ?", loginId);
    }

    private Optional<String> findResult(String loginId) {
        try {
            return database
                    .query(
                            "SELECT encrypted_result FROM pending_login WHERE login_id = ?",
                            row -> row.getString(1),
                            loginId)
                    .stream()
                    .findFirst();
        } catch (StoreUnavailableException _) {
            // The Python client fails at any status but 200, and the store may return before the user has logged in.
            return Optional.empty();
        }
    }
}
