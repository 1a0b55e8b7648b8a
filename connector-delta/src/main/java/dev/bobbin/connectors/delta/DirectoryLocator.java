package dev.bobbin.connectors.delta;

import dev.bobbin.connectors.delta.planning.DeltaLog;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.spi.io.ParallelLoader;
import dev.bobbin.spi.io.PlanningSlot;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds tables at {@code root/schema/table}. */
record DirectoryLocator(FileStorage storage, String root) implements TableLocator {
    private static final Pattern PLAIN_PATH = Pattern.compile("[a-z0-9]\\w{0,100}/[a-z0-9]\\w{0,100}");

    @Override
    public List<String> listSchemas() {
        return List.copyOf(listDirectories(root).keySet());
    }

    @Override
    public List<String> listTables(String schema) {
        List<Map.Entry<String, String>> directories =
                List.copyOf(listTableDirectories(schema).entrySet());
        return ParallelLoader.loadCancellably(
                        directories,
                        ParallelLoader.MAX_CONCURRENT_READS,
                        entry -> Optional.of(entry.getKey())
                                .filter(_ -> storage.listDirectories(entry.getValue())
                                        .contains(DeltaLog.DIRECTORY_NAME)))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    /** Lists the parent directories only if the name is not the path itself. */
    @Override
    public Optional<DeltaLog> findLog(String schema, String table) {
        return Optional.of(schema + "/" + table)
                .filter(PLAIN_PATH.asMatchPredicate())
                .flatMap(path -> DeltaLog.findLog(storage, root + "/" + path))
                .or(() -> Optional.ofNullable(listTableDirectories(schema).get(table))
                        .flatMap(location -> DeltaLog.findLog(storage, location)));
    }

    @Override
    public Map<String, String> findTablesByDirectory(String schema, Predicate<String> includesDirectory) {
        return listTableDirectories(schema).entrySet().stream()
                .filter(table -> includesDirectory.test(table.getValue())
                        && storage.listDirectories(table.getValue()).contains(DeltaLog.DIRECTORY_NAME))
                .collect(Collectors.toMap(Map.Entry::getValue, Map.Entry::getKey));
    }

    private Map<String, String> listTableDirectories(String schema) {
        String location = listDirectories(root).get(schema);
        return location == null ? Map.of() : listDirectories(location);
    }

    /** Returns locations by lower-case name. Of directories that differ only in case, the one in lower case wins, since it is listed last. */
    private Map<String, String> listDirectories(String parent) {
        return PlanningSlot.callBlocking(() -> storage.listDirectories(parent)).stream()
                .filter(name -> !FileStorage.isHidden(name))
                .collect(Collectors.toMap(
                        name -> name.toLowerCase(Locale.ROOT),
                        name -> parent + "/" + name,
                        (_, last) -> last,
                        TreeMap::new));
    }
}
