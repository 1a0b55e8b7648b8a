package dev.bobbin.coordinator.mount;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.bobbin.coordinator.mount.MountMessage.CatalogView;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.io.ChecksummedFile;
import dev.bobbin.spi.ConnectorErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this coordinator's view of one catalog is the shared one. It accepts the identity that it accepted last, one
 * that a peer sees too, and any view that nothing contradicts. The data directory keeps the accepted identity, so that a mount
 * which all coordinators lack after a reboot is detected too.
 */
final class CatalogMount {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogMount.class);

    private final Path path;
    private final Supplier<Optional<String>> identityReader;
    private final Supplier<List<CatalogView>> peerViews;
    private final Path identityFile;

    /** The start of {@code identityFile}, which says nothing about a catalog of the same name at another path. */
    private final String prefix;

    private volatile @Nullable String acceptedIdentity;

    CatalogMount(
            Path path,
            Supplier<Optional<String>> identityReader,
            Supplier<List<CatalogView>> peerViews,
            Path identityFile) {
        this.path = path;
        this.identityReader = identityReader;
        this.peerViews = peerViews;
        this.identityFile = identityFile;
        prefix = URLEncoder.encode(path.toString(), UTF_8) + "\n";
        try {
            acceptedIdentity = new ChecksummedFile(identityFile)
                    .read()
                    .filter(text -> text.startsWith(prefix))
                    .map(text -> text.substring(prefix.length()))
                    .orElse(null);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    CatalogView getView() {
        return new CatalogView(identityReader.get().orElse(null), acceptedIdentity);
    }

    /** Throws unless the view is acceptable, and stores its identity. */
    void checkView() {
        CatalogView own = getView();
        if (own.identity() != null && own.identity().equals(own.acceptedIdentity())) {
            return;
        }
        List<CatalogView> peers = peerViews.get();
        boolean isConfirmed = own.identity() != null
                && peers.stream().anyMatch(peer -> Objects.equals(peer.identity(), own.identity()));
        Optional<String> otherIdentity = Stream.concat(Stream.of(own), peers.stream())
                .flatMap(view -> Stream.of(view.identity(), view.acceptedIdentity()))
                .filter(identity -> identity != null && !identity.equals(own.identity()))
                .findFirst();
        if (isConfirmed || otherIdentity.isEmpty()) {
            Optional.ofNullable(own.identity()).ifPresent(this::acceptIdentity);
        } else if (!getView().equals(own)) {
            // The catalog was created or mounted while the peers answered.
            checkView();
        } else {
            throw new BobbinException(
                    ConnectorErrorCode.ICEBERG_CATALOG_UNREADABLE,
                    ("This coordinator finds %s at %s, but the cluster has seen %s there. Mount or restore it. To start an empty"
                                    + " catalog there instead, stop the coordinators and delete %s from their data directories")
                            .formatted(
                                    own.identity() == null ? "no catalog" : "catalog " + own.identity(),
                                    path,
                                    "catalog " + otherIdentity.get(),
                                    identityFile.getFileName()));
        }
    }

    private synchronized void acceptIdentity(String identity) {
        try {
            new ChecksummedFile(identityFile).write(prefix + identity);
        } catch (IOException e) {
            LOG.warn(
                    "Cannot write {}, so only the peers keep the identity over a restart: {}",
                    identityFile,
                    e.toString());
        }
        acceptedIdentity = identity;
    }
}
