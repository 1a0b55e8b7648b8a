package dev.bobbin.coordinator.mount;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.bobbin.core.serialization.Format;
import dev.bobbin.rpc.Protocol;

/** The requests by which coordinators compare their file systems, and their responses. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface MountMessage {
    Protocol<MountMessage> PROTOCOL = new Protocol<>("mount-check", Format.LOG.getVersion(), MountMessage.class);

    record GetDirectoryView(String path) implements MountMessage {}

    record DirectoryView(boolean exists, boolean isEmpty) implements MountMessage {}
}
