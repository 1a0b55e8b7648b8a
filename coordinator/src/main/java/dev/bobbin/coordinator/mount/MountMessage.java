package dev.bobbin.coordinator.mount;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.bobbin.core.serialization.Format;
import dev.bobbin.rpc.Protocol;
import org.jspecify.annotations.Nullable;

/** The requests by which coordinators compare their file systems, and their responses. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface MountMessage {
    Protocol<MountMessage> PROTOCOL = new Protocol<>("mount-check", Format.LOG.getVersion(), MountMessage.class);

    record GetDirectoryView(String path) implements MountMessage {}

    record DirectoryView(boolean exists, boolean isEmpty) implements MountMessage {}

    record GetCatalogView(String catalog) implements MountMessage {}

    /**
     * @param identity that of the catalog in the coordinator's file system; null if it has none
     * @param acceptedIdentity the last one that passed the coordinator's check
     */
    record CatalogView(@Nullable String identity, @Nullable String acceptedIdentity) implements MountMessage {}
}
