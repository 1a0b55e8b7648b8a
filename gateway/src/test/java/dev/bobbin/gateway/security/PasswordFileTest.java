package dev.bobbin.gateway.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PasswordFileTest {
    private static final String HASH = "$2y$10$" + "a".repeat(53);
    private static final String OTHER_HASH = "$2y$10$" + "b".repeat(53);

    private final AtomicInteger comparisonCount = new AtomicInteger();
    private final PasswordVerifier verifier = new PasswordVerifier((password, hash) -> {
        comparisonCount.incrementAndGet();
        return password.equals("secret") && hash.equals(HASH);
    });

    @Test
    void reloadComparesNoUnchangedPasswordAgain() throws InterruptedException {
        assertThat(verifyAlice("alice:" + HASH)).isTrue();
        assertThat(verifyAlice("alice:" + HASH + "\nbob:" + OTHER_HASH)).isTrue();
        assertThat(comparisonCount).hasValue(1);
    }

    @Test
    void reloadRevokesAChangedPasswordAndARemovedUser() throws InterruptedException {
        assertThat(verifyAlice("alice:" + HASH)).isTrue();
        assertThat(verifyAlice("alice:" + OTHER_HASH)).isFalse();
        assertThat(verifyAlice("bob:" + HASH)).isFalse();
    }

    private boolean verifyAlice(String fileText) throws InterruptedException {
        return new PasswordFile(fileText, verifier).verify("alice", "secret");
    }
}
