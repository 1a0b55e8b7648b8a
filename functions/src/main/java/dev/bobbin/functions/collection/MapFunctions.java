package dev.bobbin.functions.collection;

import static dev.bobbin.functions.kernel.Errors.requireArgument;

import dev.bobbin.core.vector.MapVector;
import dev.bobbin.core.vector.RowVector;
import dev.bobbin.functions.kernel.Arguments;
import dev.bobbin.functions.kernel.ElementBatch;
import dev.bobbin.functions.kernel.Elements;
import dev.bobbin.functions.kernel.Maps;
import dev.bobbin.functions.kernel.RowFunction;
import dev.bobbin.functions.kernel.ValueSet;
import dev.bobbin.functions.signature.Declarations;
import dev.bobbin.plan.expression.Operators;
import java.util.List;

/** The functions that build and read maps. */
public final class MapFunctions {
    private MapFunctions() {}

    public static void declareFunctions(Declarations functions) {
        declareConstructors(functions);
        functions
                .define("cardinality", "Number of elements or entries")
                .addKernel("(map(K,V)) -> bigint", _ -> ArrayFunctions.createCardinality());
        functions
                .define(
                        "element_at",
                        "Element with an index from 1, from the end if negative, or with a key; null if there is none")
                .addBoundScalar("(map(K,V), K) -> V", _ -> createLookup(false));
        functions
                .define(Operators.SUBSCRIPT, "Element with an index or key")
                .addBoundScalar("(map(K,V), K) -> V", _ -> createLookup(true));
        functions
                .define("map_keys", "Keys of a map")
                .addKernel("(map(K,V)) -> array(K)", _ -> (arguments, _, _) -> ((MapVector) arguments[0]).keys());
        functions
                .define("map_values", "Values of a map")
                .addKernel("(map(K,V)) -> array(V)", _ -> (arguments, _, _) -> ((MapVector) arguments[0]).values());
        functions
                .define("map_entries", "Entries of a map as rows")
                .addKernel("(map(K,V)) -> array(row(K,V))", _ -> (arguments, _, nulls) -> {
                    MapVector maps = (MapVector) arguments[0];
                    ElementBatch entries = ElementBatch.of(maps.keys(), nulls);
                    return entries.toArrays(new RowVector(
                            entries.parentRows().length,
                            List.of(entries.gather(maps.keys()), entries.gather(maps.values())),
                            null));
                });
    }

    private static void declareConstructors(Declarations functions) {
        functions
                .define("map", "Map from arrays of keys and values")
                .addScalar("() -> map(unknown, unknown)", (_, out) -> out.finish())
                .addScalar("(array(K:comparable), array(V)) -> map(K,V)", (in, out) -> {
                    requireArgument(
                            in.getArray(0).size() == in.getArray(1).size(),
                            "Key and value arrays must be the same length");
                    Maps.writeMap(in.getArray(0), in.getArray(1), out);
                });
        functions
                .define("map_from_entries", "Map from rows of key and value")
                .addScalar("(array(row(K:comparable,V))) -> map(K,V)", (in, out) -> {
                    Elements entries = getEntries(in);
                    Maps.writeMap(
                            entries.size(),
                            index -> entries.getField(index, 0),
                            index -> entries.getField(index, 1),
                            out);
                });
        functions
                .define("multimap_from_entries", "Map from each key to its values, from rows of key and value")
                .addScalar(
                        "(array(row(K:comparable,V))) -> map(K, array(V))",
                        (in, out) -> Maps.writeMultimap(getEntries(in), out));
        functions
                .define("map_concat", "Union of maps, in which the last value of a key wins")
                .addScalar("(map(K,V), map(K,V)...) -> map(K,V)", (in, out) -> {
                    ValueSet seen = new ValueSet(out.getKeys().getType());
                    for (int argument = in.getCount() - 1; argument >= 0; argument--) {
                        Elements keys = in.getMapKeys(argument);
                        for (int index = 0; index < keys.size(); index++) {
                            if (seen.add(keys, index)) {
                                out.getKeys().copy(keys, index);
                                out.getValues().copy(in.getMapValues(argument), index);
                            }
                        }
                    }
                    out.finish();
                });
    }

    private static RowFunction createLookup(boolean requiresKey) {
        ElementFinder finder = new ElementFinder();
        return (in, out) -> {
            int index = finder.indexOf(in.getMapKeys(0), in.getSingleton(1), 0);
            requireArgument(index >= 0 || !requiresKey, "Key not present in map");
            out.copyOrNull(in.getMapValues(0), index);
        };
    }

    private static Elements getEntries(Arguments in) {
        Elements entries = in.getArray(0);
        for (int index = 0; index < entries.size(); index++) {
            requireArgument(
                    !entries.isNull(index) && !entries.getField(index, 0).isNull(0),
                    "map entry and map key cannot be null");
        }
        return entries;
    }
}
