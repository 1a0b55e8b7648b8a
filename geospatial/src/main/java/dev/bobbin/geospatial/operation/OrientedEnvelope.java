package dev.bobbin.geospatial.operation;

import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.geospatial.value.Geometries;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.locationtech.jts.algorithm.Orientation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateArrays;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.math.Vector2D;

/**
 * Finds the rectangle of least area around a geometry, one side of which lies on an edge of the convex hull. It finds the other sides by the
 * angles of the edges. JTS compares the distances of neighboring vertices instead, and stops at a wrong one if those are nearly collinear.
 */
public final class OrientedEnvelope {
    /** The start of each edge, counterclockwise from the lowest vertex, by the edge's angle from 0 to 2 pi. */
    private final NavigableMap<Double, Coordinate> startsByAngle = new TreeMap<>();

    /** @param direction a unit vector along the edge that starts at {@code origin} */
    private record Rectangle(Coordinate origin, Vector2D direction, Coordinate first, Coordinate last, Coordinate top) {
        double measureAlong(Coordinate vertex) {
            return Vector2D.create(origin, vertex).dot(direction);
        }

        double measureHeight() {
            return Math.max(0, Vector2D.create(origin, top).dot(direction.rotateByQuarterCircle(1)));
        }

        double measureArea() {
            return (measureAlong(last) - measureAlong(first)) * measureHeight();
        }

        Coordinate createCorner(Coordinate side, double height) {
            return direction
                    .multiply(measureAlong(side))
                    .add(direction.rotateByQuarterCircle(1).multiply(height))
                    .translate(origin);
        }
    }

    private OrientedEnvelope() {}

    /** Returns a point or a line if the rectangle has no width, within the precision of the coordinates. */
    public static Geometry computeRectangle(Geometry geometry) {
        if (geometry.isEmpty()) {
            return Geometries.FACTORY.createPolygon();
        }
        Geometry hull = geometry.convexHull();
        if (!(hull instanceof Polygon)) {
            return hull.norm();
        }
        Rectangle best = new OrientedEnvelope().findSmallest(hull.getCoordinates());
        double height = best.measureHeight();
        double magnitude = Stream.of(best.first(), best.last())
                .mapToDouble(vertex -> Math.max(Math.abs(vertex.x), Math.abs(vertex.y)))
                .max()
                .orElseThrow();
        if (height <= 4 * Math.ulp(magnitude)) {
            return Constructions.createLine(List.of(best.first(), best.last())).norm();
        }
        return Geometries.FACTORY.createPolygon(new Coordinate[] {
            best.createCorner(best.first(), 0),
            best.createCorner(best.first(), height),
            best.createCorner(best.last(), height),
            best.createCorner(best.last(), 0),
            best.createCorner(best.first(), 0)
        });
    }

    private Rectangle findSmallest(Coordinate[] ring) {
        if (!Orientation.isCCW(ring)) {
            CoordinateArrays.reverse(ring);
        }
        int edgeCount = ring.length - 1;
        int lowestIndex = IntStream.range(0, edgeCount)
                .boxed()
                .min(Comparator.<Integer>comparingDouble(index -> ring[index].y)
                        .thenComparingDouble(index -> ring[index].x))
                .orElseThrow();
        double angle = 0;
        for (int offset = 0; offset < edgeCount; offset++) {
            int index = (lowestIndex + offset) % edgeCount;
            angle = Math.max(angle, measureAngle(Vector2D.create(ring[index], ring[index + 1])));
            startsByAngle.putIfAbsent(angle, ring[index]);
        }
        return IntStream.range(0, edgeCount)
                .mapToObj(index -> createRectangle(ring[index], ring[index + 1]))
                .min(Comparator.comparingDouble(Rectangle::measureArea))
                .orElseThrow();
    }

    private Rectangle createRectangle(Coordinate start, Coordinate end) {
        ThreadControl.yieldIfNeeded();
        Vector2D edge = Vector2D.create(start, end);
        Vector2D direction = edge.divide(StrictMath.hypot(edge.getX(), edge.getY()));
        return new Rectangle(
                start, direction, findTangentVertex(edge, 3), findTangentVertex(edge, 1), findTangentVertex(edge, 2));
    }

    /** Returns the vertex at which the hull has turned by {@code quarterCount} right angles from {@code edge}. */
    private Coordinate findTangentVertex(Vector2D edge, int quarterCount) {
        Map.Entry<Double, Coordinate> entry =
                startsByAngle.ceilingEntry(measureAngle(edge.rotateByQuarterCircle(quarterCount)));
        return (entry == null ? startsByAngle.firstEntry() : entry).getValue();
    }

    private static double measureAngle(Vector2D vector) {
        // Adding zero replaces a negative zero, which has the angle -pi.
        double angle = StrictMath.atan2(vector.getY() + 0.0, vector.getX());
        return angle < 0 ? angle + 2 * Math.PI : angle;
    }
}
