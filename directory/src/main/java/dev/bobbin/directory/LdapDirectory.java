package dev.bobbin.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.ConfigurationException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies passwords and lists groups in LDAP, and caches both. */
final class LdapDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(LdapDirectory.class);
    private static final int MAX_CACHED_USER_COUNT = 10_000;

    /**
     * LDAP ignores case and repeated spaces, and access rules do not, so a user gets only one spelling. None of these characters needs
     * escaping in a distinguished name or a filter.
     */
    private static final Pattern CANONICAL_USER = Pattern.compile("[a-z0-9._@'-]+( [a-z0-9._@'-]+)*");

    private static final Pattern LOGIN_ATTRIBUTE =
            Pattern.compile("\\(([\\w-]+)=" + Pattern.quote(DirectoryConfig.USER_PLACEHOLDER) + "\\)");

    /** Some servers report an unknown, locked or disabled account with a code other than that for invalid credentials. */
    private static final Set<ResultCode> REFUSAL_CODES = Set.of(
            ResultCode.INVALID_CREDENTIALS,
            ResultCode.NO_SUCH_OBJECT,
            ResultCode.INAPPROPRIATE_AUTHENTICATION,
            ResultCode.CONSTRAINT_VIOLATION,
            ResultCode.UNWILLING_TO_PERFORM);

    private final Configuration configuration;
    private final LdapConnector connector;
    private final List<String> bindPatterns;
    private final Optional<String> loginFilter;
    private final String userBaseDn;
    private final Cache<HashCode, Boolean> acceptedPasswords;
    private final Cache<String, List<String>> groupsByUser;
    private final HashFunction cacheKeyFunction =
            Hashing.hmacSha256(UUID.randomUUID().toString().getBytes(UTF_8));

    LdapDirectory(Configuration configuration) {
        this.configuration = configuration;
        connector = new LdapConnector(configuration);
        bindPatterns = configuration
                .find(DirectoryConfig.USER_BIND_PATTERN)
                .map(Splitter.on(':').trimResults()::splitToList)
                .orElse(List.of());
        if (!bindPatterns.stream().allMatch(pattern -> pattern.contains(DirectoryConfig.USER_PLACEHOLDER))) {
            throw new ConfigurationException("Each name in %s needs %s"
                    .formatted(DirectoryConfig.USER_BIND_PATTERN.name(), DirectoryConfig.USER_PLACEHOLDER));
        }
        loginFilter = configuration.find(DirectoryConfig.GROUP_AUTH_PATTERN);
        userBaseDn = loginFilter.isPresent() || hasGroups() ? configuration.get(DirectoryConfig.USER_BASE_DN) : "";
        Caffeine<Object, Object> caches = Caffeine.newBuilder()
                .maximumSize(MAX_CACHED_USER_COUNT)
                .expireAfterWrite(configuration.get(DirectoryConfig.CACHE_TTL));
        acceptedPasswords = caches.build();
        groupsByUser = caches.build();
    }

    boolean hasPasswords() {
        return !bindPatterns.isEmpty() || loginFilter.isPresent();
    }

    boolean hasGroups() {
        return configuration.find(DirectoryConfig.GROUP_BASE_DN).isPresent();
    }

    boolean verifyPassword(String user, String password) {
        // A bind without a password is anonymous, and succeeds.
        if (password.isEmpty() || !CANONICAL_USER.matcher(user).matches()) {
            return false;
        }
        HashCode cacheKey = cacheKeyFunction.hashString(user + ":" + password, UTF_8);
        if (acceptedPasswords.getIfPresent(cacheKey) != null) {
            return true;
        }
        boolean isValid = connector.runOperation(connection -> bindUser(connection, user, password));
        if (isValid) {
            acceptedPasswords.put(cacheKey, true);
        }
        return isValid;
    }

    /** The search runs outside the cache's lock, where the timeouts of concurrent callers would add up. */
    List<String> listGroups(String user) {
        List<String> groups = groupsByUser.getIfPresent(user);
        if (groups == null) {
            groups = connector.runOperation(connection -> searchGroups(connection, user));
            groupsByUser.put(user, groups);
        }
        return groups;
    }

    private boolean bindUser(LDAPConnection connection, String user, String password) throws LDAPException {
        if (bindPatterns.isEmpty()) {
            bindServiceAccount(connection);
            List<String> names = searchLoginEntries(connection, user);
            return names.size() == 1
                    && isPrimaryName(connection, user, names.getFirst())
                    && tryBind(connection, names.getFirst(), password)
                    && canFindGroups(connection, user, names.getFirst());
        }
        for (String pattern : bindPatterns) {
            String name = pattern.replace(DirectoryConfig.USER_PLACEHOLDER, user);
            if (tryBind(connection, name, password)) {
                return (loginFilter.isEmpty()
                                || searchLoginEntries(connection, user).size() == 1)
                        && canFindGroups(connection, user, name);
            }
        }
        return false;
    }

    /**
     * Rules and the group file would take an alias for another user. So an entry logs in only by the first attribute of the filter that it
     * has, and by one value of that: the one in its distinguished name, or else the least.
     */
    private boolean isPrimaryName(LDAPConnection connection, String user, String entryName) throws LDAPException {
        Matcher attributes = LOGIN_ATTRIBUTE.matcher(loginFilter.orElseThrow());
        while (attributes.find()) {
            List<String> values = searchEntries(connection, entryName, formatLoginFilter(user), attributes.group(1))
                    .flatMap(entry -> entry.getAttributes().stream())
                    .flatMap(attribute -> Stream.of(attribute.getValues()))
                    .map(value -> value.toLowerCase(Locale.ROOT))
                    .sorted()
                    .toList();
            if (!values.isEmpty()) {
                String primaryName = Stream.of(
                                requireNonNull(new DN(entryName).getRDN()).getAttributeValues())
                        .map(value -> value.toLowerCase(Locale.ROOT))
                        .filter(values::contains)
                        .findFirst()
                        .orElse(values.getFirst());
                if (!primaryName.equals(user)) {
                    LOG.warn(
                            "Refused the login of user {}, because the user of {} is {}", user, entryName, primaryName);
                }
                return primaryName.equals(user);
            }
        }
        return true;
    }

    /**
     * A user would otherwise get no groups, or those of another entry, and so skip the rules that restrict them.
     *
     * @param boundName a distinguished name, or a login name of Active Directory
     */
    private boolean canFindGroups(LDAPConnection connection, String user, String boundName) throws LDAPException {
        if (!hasGroups()) {
            return true;
        }
        Optional<String> entry = findMemberEntry(connection, user);
        if (entry.isPresent() && (!DN.isValidDN(boundName) || DN.equals(boundName, entry.get()))) {
            return true;
        }
        LOG.warn(
                "Refused the login of user {} as {}, because the search for its groups finds {}. Correct {} or {}",
                user,
                boundName,
                entry.orElse("no entry"),
                DirectoryConfig.USER_BASE_DN.name(),
                DirectoryConfig.USER_SEARCH_FILTER.name());
        return false;
    }

    private static boolean tryBind(LDAPConnection connection, String name, String password) throws LDAPException {
        try {
            connection.bind(name, password);
            return true;
        } catch (LDAPException e) {
            if (REFUSAL_CODES.contains(e.getResultCode())) {
                return false;
            }
            throw e;
        }
    }

    private void bindServiceAccount(LDAPConnection connection) throws LDAPException {
        connection.bind(configuration.get(DirectoryConfig.BIND_DN), configuration.get(DirectoryConfig.BIND_PASSWORD));
    }

    private static Stream<SearchResultEntry> searchEntries(
            LDAPConnection connection, String baseDn, String filter, String attribute) throws LDAPException {
        return requireNonNull(
                connection.search(baseDn, SearchScope.SUB, filter, attribute).getSearchEntries())
                .stream();
    }

    /** Returns distinguished names. */
    private List<String> searchUsers(LDAPConnection connection, String filter) throws LDAPException {
        return searchEntries(connection, userBaseDn, filter, SearchRequest.NO_ATTRIBUTES)
                .map(SearchResultEntry::getDN)
                .toList();
    }

    private String formatLoginFilter(String user) {
        return loginFilter.orElseThrow().replace(DirectoryConfig.USER_PLACEHOLDER, Filter.encodeValue(user));
    }

    private List<String> searchLoginEntries(LDAPConnection connection, String user) throws LDAPException {
        return loginFilter.isEmpty() ? List.of() : searchUsers(connection, formatLoginFilter(user));
    }

    /** Binds the service account, and returns the distinguished name by which groups list {@code user}, which can be an alias for logins. */
    private Optional<String> findMemberEntry(LDAPConnection connection, String user) throws LDAPException {
        bindServiceAccount(connection);
        List<String> names = searchUsers(
                connection,
                configuration
                        .get(DirectoryConfig.USER_SEARCH_FILTER)
                        .replace(DirectoryConfig.SEARCH_PLACEHOLDER, Filter.encodeValue(user)));
        if (names.isEmpty()) {
            names = searchLoginEntries(connection, user);
        }
        if (names.size() > 1) {
            throw new LDAPException(
                    ResultCode.SIZE_LIMIT_EXCEEDED, "User %s has %d entries".formatted(user, names.size()));
        }
        return names.stream().findFirst();
    }

    /** Returns every name of each group that contains the user, also through other groups. Each level of nesting takes one search. */
    private List<String> searchGroups(LDAPConnection connection, String user) throws LDAPException {
        String nameAttribute = configuration.get(DirectoryConfig.GROUP_NAME_ATTRIBUTE);
        String memberAttribute = configuration.get(DirectoryConfig.MEMBER_ATTRIBUTE);
        Set<String> visitedEntries = new HashSet<>();
        List<String> groups = new ArrayList<>();
        List<String> members = findMemberEntry(connection, user).stream().toList();
        while (!members.isEmpty()) {
            Filter filter = Filter.createORFilter(
                    Lists.transform(members, member -> Filter.createEqualityFilter(memberAttribute, member)));
            List<SearchResultEntry> entries = searchEntries(
                            connection,
                            configuration.get(DirectoryConfig.GROUP_BASE_DN),
                            filter.toString(),
                            nameAttribute)
                    .filter(entry -> visitedEntries.add(entry.getDN()))
                    .toList();
            // The server returns only the name attribute, but under its own name for it, and with its subtypes.
            entries.stream()
                    .flatMap(entry -> entry.getAttributes().stream())
                    .forEach(attribute -> Collections.addAll(groups, attribute.getValues()));
            members = Lists.transform(entries, SearchResultEntry::getDN);
        }
        return List.copyOf(groups);
    }
}
