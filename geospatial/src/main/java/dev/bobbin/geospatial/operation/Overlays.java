package dev.bobbin.geospatial.operation;

import dev.bobbin.geospatial.value.Geometries;
import dev.bobbin.geospatial.value.YieldPoints;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.MultiLineString;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.Polygonal;
import org.locationtech.jts.geom.Puntal;
import org.locationtech.jts.geom.TopologyException;
import org.locationtech.jts.geom.util.GeometryFixer;
import org.locationtech.jts.noding.snap.SnappingNoder;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;

/** The set operations. As in Trino, an invalid operand is repaired if it makes one fail. */
public final class Overlays {
    private static final int SNAP_ULP_COUNT = 64;

    private Overlays() {}

    /** {@code operation} is a constant of {@link OverlayNG}. */
    public static Geometry computeOverlay(Geometry first, Geometry second, int operation) {
        Geometry result = computeWithRepair(
                List.of(first, second),
                operands -> operands.stream().anyMatch(Overlays::isHeterogeneous)
                        ? overlayPair(operands.getFirst(), operands.getLast(), operation)
                        : OverlayNGRobust.overlay(operands.getFirst(), operands.getLast(), operation));
        // JTS splits lines wherever the operands meet.
        return result instanceof MultiLineString && !result.isEmpty() ? Constructions.mergeLines(result) : result;
    }

    public static Geometry computeUnion(List<Geometry> geometries) {
        return computeWithRepair(geometries, Overlays::uniteParts);
    }

    private static Geometry computeWithRepair(List<Geometry> operands, Function<List<Geometry>, Geometry> operation) {
        try {
            return YieldPoints.callCancelably(() -> operation.apply(operands));
        } catch (TopologyException _) {
            return YieldPoints.callCancelably(() -> operation.apply(operands.stream()
                    .map(operand -> operand.isValid() ? operand : GeometryFixer.fix(operand))
                    .toList()));
        }
    }

    private static Geometry uniteParts(List<Geometry> geometries) {
        List<Geometry> parts =
                geometries.stream().flatMap(Geometries::streamParts).toList();
        if (parts.isEmpty()) {
            return geometries.isEmpty() ? Geometries.createCollection(parts) : geometries.getFirst();
        }
        return OverlayNGRobust.union(parts, Geometries.FACTORY);
    }

    /** JTS overlays only geometries of one dimension each, so a collection is divided by dimension. */
    private static Geometry overlayPair(Geometry left, Geometry right, int operation) {
        if (!isHeterogeneous(left) && !isHeterogeneous(right)) {
            return overlaySnapped(left, right, operation);
        }
        Stream<Geometry> parts = switch (operation) {
            case OverlayNG.INTERSECTION ->
                isHeterogeneous(right) ? intersectAll(left, right) : intersectAll(right, left);
            case OverlayNG.DIFFERENCE -> subtractAll(left, right);
            case OverlayNG.SYMDIFFERENCE -> Stream.concat(subtractAll(left, right), subtractAll(right, left));
            default -> Stream.of(left, right);
        };
        return uniteParts(parts.toList());
    }

    /** A union of polygons has rounded vertices where their edges cross. Snapping puts those back on the edges of the other operand. */
    private static Geometry overlaySnapped(Geometry left, Geometry right, int operation) {
        double magnitude = Stream.of(left, right)
                .filter(operand -> !operand.isEmpty())
                .map(Geometry::getEnvelopeInternal)
                .flatMapToDouble(box -> DoubleStream.of(box.getMinX(), box.getMaxX(), box.getMinY(), box.getMaxY()))
                .map(Math::abs)
                .max()
                .orElse(0);
        try {
            return OverlayNG.overlay(left, right, operation, new SnappingNoder(SNAP_ULP_COUNT * Math.ulp(magnitude)));
        } catch (TopologyException _) {
            return OverlayNGRobust.overlay(left, right, operation);
        }
    }

    /** What lies on the lines of {@code collection} is not also intersected with its polygons, which would give a slightly moved copy. */
    private static Stream<Geometry> intersectAll(Geometry geometry, Geometry collection) {
        Stream.Builder<Geometry> intersections = Stream.builder();
        for (Geometry part : splitByDimension(Geometries.streamParts(geometry))) {
            Geometry rest = part;
            for (Geometry other : splitOperand(collection, part)) {
                if (part instanceof Polygonal && other instanceof Puntal && isHeterogeneous(geometry)) {
                    // A point is not snapped, so it needs the original rings.
                    intersectAll(other, geometry).forEach(intersections);
                } else {
                    intersections.add(overlayPair(rest, other, OverlayNG.INTERSECTION));
                }
                rest = other instanceof Polygonal ? rest : subtractPart(rest, other);
            }
        }
        return intersections.build();
    }

    private static Stream<Geometry> subtractAll(Geometry minuend, Geometry subtrahend) {
        return splitByDimension(Geometries.streamParts(minuend)).stream()
                .map(part -> splitOperand(subtrahend, part).stream().reduce(part, Overlays::subtractPart));
    }

    /** A subtrahend of a lower dimension removes nothing, but would add rounded vertices. */
    private static Geometry subtractPart(Geometry minuend, Geometry subtrahend) {
        return subtrahend.getDimension() < minuend.getDimension()
                ? minuend
                : overlayPair(minuend, subtrahend, OverlayNG.DIFFERENCE);
    }

    /**
     * Each overlay splits a line at rounded points, after which it no longer lies on the lines that it overlapped. So unless {@code part} is
     * polygonal, it meets the rings of the polygons together with the lines.
     */
    private static List<Geometry> splitOperand(Geometry operand, Geometry part) {
        Stream<Geometry> rings = Geometries.streamParts(operand)
                .filter(member -> member instanceof Polygon && !(part instanceof Polygonal))
                .flatMap(polygon -> Geometries.streamParts(polygon.getBoundary()))
                .map(ring -> Geometries.FACTORY.createLineString(ring.getCoordinates()));
        return splitByDimension(Stream.concat(Geometries.streamParts(operand), rings));
    }

    private static boolean isHeterogeneous(Geometry geometry) {
        return geometry.getClass() == GeometryCollection.class;
    }

    /** Only polygons must not overlap. A union of lines would move them, since it splits them at rounded points. */
    private static List<Geometry> splitByDimension(Stream<Geometry> parts) {
        return parts
                .collect(Collectors.groupingBy(Geometry::getDimension, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(group -> switch (group.getFirst()) {
                    case Point _ -> Geometries.FACTORY.createMultiPoint(group.toArray(Point[]::new));
                    case LineString _ -> Geometries.FACTORY.createMultiLineString(group.toArray(LineString[]::new));
                    default -> uniteParts(group);
                })
                .toList();
    }
}
