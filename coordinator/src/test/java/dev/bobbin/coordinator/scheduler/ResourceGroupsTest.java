package dev.bobbin.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.SessionHeaders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.eclipse.jetty.http.HttpFields;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResourceGroupsTest {
    @ParameterizedTest
    @CsvSource({"'staff,sales',reports", "presales,default", "'',default"})
    void selectsByUserGroup(String userGroups, String expectedName, @TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("groups.json"), """
                [{"name": "reports", "userGroup": "finance|sales"}]""");
        ResourceGroups groups = ResourceGroups.watch(
                        Configuration.of(Map.of("query.resource-groups-file", file.toString())))
                .get();
        HttpFields headers =
                HttpFields.build().put(ProtocolHeaders.USER, "ann").put(ProtocolHeaders.GROUPS, userGroups);
        assertThat(groups.selectGroup(SessionHeaders.parseSession(headers, 0, 0))
                        .name())
                .isEqualTo(expectedName);
        Session withoutGroups = SessionHeaders.parseSession(headers, 0, 0).withGroups(null);
        assertThatThrownBy(() -> groups.selectGroup(withoutGroups)).hasMessageContaining("which are unknown");
    }
}
