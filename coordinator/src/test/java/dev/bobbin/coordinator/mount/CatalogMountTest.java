package dev.bobbin.coordinator.mount;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.coordinator.mount.MountMessage.CatalogView;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogMountTest {
    private static final Path WAREHOUSE = Path.of("/mnt/warehouse");
    private static final CatalogView EMPTY = new CatalogView(null, null);

    @TempDir
    Path dataDirectory;

    @Test
    void refusesAViewThatAPeerContradicts() {
        startCoordinator(null, EMPTY, EMPTY).checkView();

        assertRefused(startCoordinator(null, EMPTY, new CatalogView("shared", null)), "no catalog");
        assertRefused(startCoordinator(null, new CatalogView(null, "shared")), "no catalog");
        assertRefused(startCoordinator("fork", new CatalogView("shared", "shared")), "catalog fork");
    }

    @Test
    void remembersTheCatalogWhenNoCoordinatorHasTheMount() {
        startCoordinator("shared", EMPTY).checkView();

        assertRefused(startCoordinator(null, EMPTY, EMPTY), "no catalog");
        startCoordinator("shared", new CatalogView("fork", "fork")).checkView();
    }

    @Test
    void acceptsAnotherCatalogThatAPeerSeesToo() {
        startCoordinator("old", EMPTY).checkView();
        CatalogMount mount = startCoordinator("restored", new CatalogView("restored", "old"));
        mount.checkView();

        assertThat(mount.getView()).isEqualTo(new CatalogView("restored", "restored"));
    }

    @Test
    void forgetsTheCatalogOfAnotherPath() {
        startCoordinator("shared", EMPTY).checkView();

        assertThat(new CatalogMount(Path.of("/other"), Optional::empty, List::of, getIdentityFile()).getView())
                .isEqualTo(EMPTY);
    }

    @Test
    void acceptsACatalogThatIsCreatedDuringTheCheck() {
        AtomicReference<String> identity = new AtomicReference<>();
        CatalogMount mount = new CatalogMount(
                WAREHOUSE,
                () -> Optional.ofNullable(identity.get()),
                () -> {
                    identity.set("new");
                    return List.of(new CatalogView("new", null));
                },
                getIdentityFile());
        mount.checkView();

        assertThat(mount.getView().acceptedIdentity()).isEqualTo("new");
    }

    private CatalogMount startCoordinator(String identity, CatalogView... peers) {
        return new CatalogMount(
                WAREHOUSE, () -> Optional.ofNullable(identity), () -> List.of(peers), getIdentityFile());
    }

    private Path getIdentityFile() {
        return dataDirectory.resolve("catalog-identity-lake");
    }

    private static void assertRefused(CatalogMount mount, String expectedView) {
        assertThatThrownBy(mount::checkView)
                .hasMessageContaining(
                        "finds %s at %s, but the cluster has seen catalog shared", expectedView, WAREHOUSE);
    }
}
