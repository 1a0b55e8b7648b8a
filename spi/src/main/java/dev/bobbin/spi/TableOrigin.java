package dev.bobbin.spi;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The other names whose access rules limit a table. Catalogs store the names of these components in a {@link MaterializedView}. */
public record TableOrigin(TableDescription.@Nullable OriginalName originalName, List<Table.Ancestor> ancestors) {}
