package dev.bobbin.directory;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSetMultimap;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.ReloadingFile;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.UserIdentity;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the group file and LDAP know about users. A method throws a {@link BobbinException} if the LDAP server fails. */
public final class UserDirectory {
    private final @Nullable Supplier<ImmutableSetMultimap<String, String>> fileGroupsByUser;
    private final @Nullable LdapDirectory ldap;
    private final boolean hasGroupClaims;
    private final boolean hasAllGroups;

    public UserDirectory(Configuration configuration) {
        fileGroupsByUser = configuration.find(DirectoryConfig.GROUP_FILE).isEmpty()
                ? null
                : ReloadingFile.open(DirectoryConfig.GROUP_FILE, configuration, UserDirectory::parseGroupFile);
        ldap = configuration.find(DirectoryConfig.LDAP_URL).isEmpty()
                        && configuration.find(DirectoryConfig.GROUP_BASE_DN).isEmpty()
                ? null
                : new LdapDirectory(configuration);
        hasGroupClaims = configuration.find(DirectoryConfig.OAUTH2_GROUPS_FIELD).isPresent()
                || configuration.find(DirectoryConfig.JWT_GROUPS_FIELD).isPresent();
        hasAllGroups = configuration.get(DirectoryConfig.HAS_ALL_GROUPS)
                || (!hasGroupClaims && (fileGroupsByUser != null || (ldap != null && ldap.hasGroups())));
    }

    /** Returns whether a claim of tokens is a source of groups. */
    public boolean hasGroupClaims() {
        return hasGroupClaims;
    }

    public boolean hasPasswords() {
        return ldap != null && ldap.hasPasswords();
    }

    public boolean verifyPassword(String user, String password) {
        return ldap != null && ldap.hasPasswords() && ldap.verifyPassword(user, password);
    }

    /** Adds the user's groups from the file and LDAP, and sorts them. Unknown groups stay unknown unless those sources have all. */
    public UserIdentity addGroups(UserIdentity identity) {
        SortedSet<String> groups = new TreeSet<>(identity.getKnownGroups());
        if (fileGroupsByUser != null) {
            groups.addAll(listFileGroups(fileGroupsByUser.get(), identity.user()));
        }
        if (identity.groups() == null && !hasAllGroups) {
            return identity;
        }
        if (ldap != null && ldap.hasGroups()) {
            groups.addAll(ldap.listGroups(identity.user()));
        }
        return new UserIdentity(identity.user(), List.copyOf(groups));
    }

    /** Another spelling of a listed user may be the same person, who must not lose restricting groups, or another, who must not gain them. */
    private static Set<String> listFileGroups(ImmutableSetMultimap<String, String> groupsByUser, String user) {
        if (!groupsByUser.containsKey(user) && groupsByUser.keySet().stream().anyMatch(user::equalsIgnoreCase)) {
            throw new BobbinException(
                    StandardErrorCode.PERMISSION_DENIED,
                    "Access Denied: %s has user '%s' only in another letter case"
                            .formatted(DirectoryConfig.GROUP_FILE.name(), user));
        }
        return groupsByUser.get(user);
    }

    private static ImmutableSetMultimap<String, String> parseGroupFile(String text) {
        ImmutableSetMultimap.Builder<String, String> groupsByUser = ImmutableSetMultimap.builder();
        List<String> lines = text.lines().map(String::strip).toList();
        for (int index = 0; index < lines.size(); index++) {
            if (!lines.get(index).isEmpty() && !lines.get(index).startsWith("#")) {
                List<String> parts = Splitter.on(':').limit(2).trimResults().splitToList(lines.get(index));
                checkArgument(
                        parts.size() == 2 && !parts.getFirst().isEmpty(), "line %s is not group:user,user", index + 1);
                Splitter.on(',')
                        .trimResults()
                        .omitEmptyStrings()
                        .split(parts.getLast())
                        .forEach(user -> groupsByUser.put(user, parts.getFirst()));
            }
        }
        return groupsByUser.build();
    }
}
