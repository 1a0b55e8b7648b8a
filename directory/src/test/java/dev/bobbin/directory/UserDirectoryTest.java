package dev.bobbin.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.ldap.listener.InMemoryDirectoryServer;
import com.unboundid.ldap.listener.InMemoryDirectoryServerConfig;
import com.unboundid.ldap.listener.InMemoryListenerConfig;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.OperationType;
import com.unboundid.ldif.LDIFException;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.ConfigurationException;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.session.UserIdentity;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UserDirectoryTest {
    private static final String BIND_PATTERN = "uid=${USER},ou=other,dc=test:uid=${USER},dc=test";

    @AutoClose
    private InMemoryDirectoryServer server;

    private final Map<String, String> properties = new HashMap<>();

    @BeforeEach
    void startServer() throws LDAPException, LDIFException {
        InMemoryDirectoryServerConfig config = new InMemoryDirectoryServerConfig("dc=test");
        config.setSchema(null);
        config.setListenerConfigs(
                InMemoryListenerConfig.createLDAPConfig("ldap", InetAddress.getLoopbackAddress(), 0, null));
        config.addAdditionalBindCredentials("cn=service", "service-secret");
        config.setAuthenticationRequiredOperationTypes(OperationType.SEARCH);
        server = new InMemoryDirectoryServer(config);
        server.add("dn: dc=test", "dc: test");
        server.add("dn: uid=alice,dc=test", "uid: alice", "userPassword: alice-secret", "title: analyst");
        server.add("dn: uid=bob,dc=test", "uid: bob", "userPassword: bob-secret");
        server.add("dn: cn=analysts,dc=test", "cn: analysts", "member: uid=alice,dc=test");
        server.startListening();
        properties.putAll(Map.of(
                "security.ldap.url", "ldap://127.0.0.1:" + server.getListenPort(),
                "security.ldap.allow-insecure", "true",
                "security.ldap.bind-dn", "cn=service",
                "security.ldap.bind-password", "service-secret",
                "security.ldap.user-base-dn", "dc=test"));
    }

    @Test
    void acceptsOnlyThePasswordOfTheCanonicalName() {
        UserDirectory directory = createDirectory("security.ldap.user-bind-pattern", BIND_PATTERN);
        assertThat(directory.verifyPassword("alice", "alice-secret")).isTrue();
        assertThat(List.of("", "bob-secret")).noneMatch(password -> directory.verifyPassword("alice", password));
        assertThat(List.of("ALICE", " alice", "al*", "\\61lice", "bob", "eve"))
                .noneMatch(user -> directory.verifyPassword(user, "alice-secret"));
    }

    @Test
    void filterLimitsWhoLogsIn() {
        for (UserDirectory directory : List.of(
                createDirectory("security.ldap.group-auth-pattern", "(&(uid=${USER})(title=analyst))"),
                createDirectory("security.ldap.user-bind-pattern", BIND_PATTERN))) {
            assertThat(directory.verifyPassword("alice", "alice-secret")).isTrue();
            assertThat(directory.verifyPassword("alice", "service-secret")).isFalse();
            assertThat(directory.verifyPassword("bob", "bob-secret")).isFalse();
        }
    }

    @Test
    void combinesTheGroupsOfAllSources(@TempDir Path temporaryDirectory) throws IOException {
        assertThat(new UserDirectory(Configuration.of(properties))
                        .addGroups(new UserIdentity("alice", null))
                        .groups())
                .isNull();
        properties.put(
                "security.group-file",
                Files.writeString(temporaryDirectory.resolve("groups"), "# Comment\n\nstaff: alice, bob\n")
                        .toString());
        UserDirectory directory = createDirectory("security.ldap.group-base-dn", "dc=test");
        assertThat(directory
                        .addGroups(new UserIdentity("alice", List.of("claimed")))
                        .groups())
                .containsExactly("analysts", "claimed", "staff");
        assertThat(directory.addGroups(new UserIdentity("al*", null)).groups()).isEmpty();
    }

    @Test
    void directoryDoesNotReplaceAGroupsClaimByDefault() {
        properties.put("security.ldap.group-base-dn", "dc=test");
        assertThat(listGroups(createDirectory("gateway.jwt.groups-field", "groups"), "alice"))
                .isNull();
        assertThat(listGroups(createDirectory("security.directory-has-all-groups", "true"), "alice"))
                .containsExactly("analysts");
    }

    @Test
    void aliasHasTheGroupsOfItsEntry() {
        properties.put("security.ldap.group-base-dn", "dc=test");
        UserDirectory directory =
                createDirectory("security.ldap.group-auth-pattern", "(|(uid=${USER})(title=${USER}))");
        assertThat(listGroups(directory, "analyst")).containsExactly("analysts");
        assertThat(listGroups(directory, "ana*")).isEmpty();
    }

    @Test
    void entryLogsInByOneName() throws LDAPException, LDIFException {
        server.add("dn: uid=dan,dc=test", "uid: adams", "uid: dan", "mail: dan@test", "userPassword: secret");
        server.add("dn: cn=Eve,dc=test", "cn: Eve", "mail: Eve@test", "userPassword: secret");
        UserDirectory directory = createDirectory("security.ldap.group-auth-pattern", "(|(uid=${USER})(mail=${USER}))");
        assertThat(List.of("dan", "eve@test")).allMatch(user -> directory.verifyPassword(user, "secret"));
        assertThat(List.of("adams", "dan@test")).noneMatch(user -> directory.verifyPassword(user, "secret"));
    }

    @Test
    void refusesALoginWhoseEntryTheSearchForGroupsMisses() throws LDAPException, LDIFException {
        server.add("dn: ou=other,dc=test", "ou: other");
        server.add("dn: uid=bob,ou=other,dc=test", "uid: bob", "userPassword: other-secret");
        properties.put("security.ldap.group-base-dn", "dc=test");
        properties.put("security.ldap.user-base-dn", "ou=other,dc=test");
        UserDirectory directory = createDirectory("security.ldap.user-bind-pattern", BIND_PATTERN);
        assertThat(directory.verifyPassword("bob", "other-secret")).isTrue();
        assertThat(directory.verifyPassword("bob", "bob-secret")).isFalse();
        assertThat(directory.verifyPassword("alice", "alice-secret")).isFalse();
    }

    @Test
    void listsEveryNameOfAGroup() throws LDAPException, LDIFException {
        server.add("dn: cn=contractors,dc=test", "cn: temps", "cn: contractors", "member: uid=bob,dc=test");
        assertThat(listGroups(createDirectory("security.ldap.group-base-dn", "dc=test"), "bob"))
                .containsExactly("contractors", "temps");
    }

    @Test
    void followsNestedGroupsThroughACycle() throws LDAPException, LDIFException {
        server.add("dn: cn=inner,dc=test", "cn: inner", "member: cn=analysts,dc=test", "member: cn=outer,dc=test");
        server.add("dn: cn=outer,dc=test", "cn: outer", "member: cn=inner,dc=test");
        assertThat(listGroups(createDirectory("security.ldap.group-base-dn", "dc=test"), "alice"))
                .containsExactly("analysts", "inner", "outer");
    }

    @Test
    void outageFailsWhatIsNotCached() {
        properties.put("security.ldap.user-bind-pattern", BIND_PATTERN);
        UserDirectory directory = createDirectory("security.ldap.group-base-dn", "dc=test");
        assertThat(directory.verifyPassword("alice", "alice-secret")).isTrue();
        server.shutDown(true);
        assertThat(directory.verifyPassword("alice", "alice-secret")).isTrue();
        assertThatThrownBy(() -> directory.verifyPassword("bob", "bob-secret"))
                .isInstanceOf(BobbinException.class)
                .hasMessageNotContaining("secret");
        assertThatThrownBy(() -> directory.addGroups(new UserIdentity("alice", null)))
                .isInstanceOf(BobbinException.class);
    }

    @Test
    void refusesUnsafeSettings() {
        assertThatThrownBy(() -> createDirectory("security.ldap.user-bind-pattern", "uid=${USER}:uid=alice"))
                .isInstanceOf(ConfigurationException.class);
        assertThatThrownBy(() -> createDirectory("security.ldap.allow-insecure", "false"))
                .hasMessageContaining("ldaps://");
    }

    private UserDirectory createDirectory(String key, String value) {
        properties.put(key, value);
        return new UserDirectory(Configuration.of(properties));
    }

    private static @Nullable List<String> listGroups(UserDirectory directory, String user) {
        return directory.addGroups(new UserIdentity(user, null)).groups();
    }
}
