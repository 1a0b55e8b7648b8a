package dev.bobbin.spi;

import java.util.Map;
import java.util.function.Predicate;

/** A catalog whose tables may use any file in their directories. No garbage collector of another catalog deletes those. */
public interface DirectoryCatalog extends Catalog {
    /**
     * Returns {@code SCHEMA.TABLE} for each directory of a table or partition that passes {@code includesDirectory}. It throws if it cannot
     * list them all.
     */
    Map<String, String> findTablesByDirectory(Predicate<String> includesDirectory);
}
