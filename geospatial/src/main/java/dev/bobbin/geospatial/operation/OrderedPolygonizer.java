package dev.bobbin.geospatial.operation;

import dev.bobbin.geospatial.value.Geometries;
import java.lang.reflect.Field;
import java.util.LinkedHashSet;
import org.locationtech.jts.operation.polygonize.Polygonizer;
import org.locationtech.jts.planargraph.PlanarGraph;

/**
 * Visits the edges in the order of the input. JTS visits them in the order of their identity hashes, which decides where each ring starts, and
 * so which Z a node keeps and which shell gets a hole. Its graph class cannot be extended outside its package.
 */
final class OrderedPolygonizer extends Polygonizer {
    OrderedPolygonizer() {
        // The first line creates the graph.
        add(Geometries.FACTORY.createLineString());
        try {
            Field edges = PlanarGraph.class.getDeclaredField("dirEdges");
            edges.setAccessible(true);
            edges.set(graph, new LinkedHashSet<>());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("PlanarGraph of JTS has no field dirEdges", e);
        }
    }
}
