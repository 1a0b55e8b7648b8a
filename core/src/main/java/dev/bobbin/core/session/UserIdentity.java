package dev.bobbin.core.session;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** @param groups null if no source can tell them, as for a user whose groups are in a token that the request lacks */
public record UserIdentity(String user, @Nullable List<String> groups) {
    public List<String> getKnownGroups() {
        return groups == null ? List.of() : groups;
    }

    /** Raises PERMISSION_DENIED if the groups, which {@code consumer} needs, are unknown. */
    public void checkGroupsAreKnown(String consumer) {
        if (groups == null) {
            throw new BobbinException(
                    StandardErrorCode.PERMISSION_DENIED,
                    "Access Denied: %s needs the groups of user '%s', which are unknown without a token that has the groups claim. See docs/login.md#unknown-groups"
                            .formatted(consumer, user));
        }
    }

    /** Returns whether {@code pattern} matches the whole name of a known group. */
    public boolean hasGroup(Pattern pattern) {
        return getKnownGroups().stream().anyMatch(pattern.asMatchPredicate());
    }
}
