package dev.bobbin.geospatial.value;

import dev.bobbin.core.thread.ThreadControl;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.CoordinateSequenceFactory;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.PrecisionModel;
import org.locationtech.jts.geom.impl.CoordinateArraySequence;
import org.locationtech.jts.geom.impl.CoordinateArraySequenceFactory;

/**
 * Makes the algorithms of JTS, which have no cancellation hook and can take quadratic time, call {@link
 * ThreadControl#yieldIfNeeded}. They compare their input vertices, round the vertices that they compute, create rings, and test
 * whether a part is empty.
 */
public final class YieldPoints {
    private static final int VERTICES_PER_YIELD = 128;
    private static final int SEQUENCE_READS_PER_YIELD = 32;
    private static final int STEPS_PER_YIELD = 64;

    /** Is bound during {@link #callCancelably}. */
    private static final ScopedValue<Boolean> WRAPS_CANCELLATION = ScopedValue.newInstance();

    static {
        JtsInstrumentation.addYieldPoints();
    }

    private YieldPoints() {}

    /** Returns a factory of ordinary coordinate sequences. Unlike its constructor, this call ensures the {@link JtsInstrumentation}. */
    public static GeometryFactory createPlainFactory() {
        return new GeometryFactory();
    }

    /** Runs a buffer or an overlay. JTS would catch their cancellation, like any runtime exception, and retry with less precision. */
    public static <T> T callCancelably(Supplier<T> operation) {
        try {
            return ScopedValue.where(WRAPS_CANCELLATION, true).call(operation::get);
        } catch (CancellationError e) {
            throw e.cancellation;
        }
    }

    /** Is called by the classes of {@link JtsInstrumentation}, whose steps take less time than a yield. */
    public static void yieldOccasionally() {
        if (ThreadLocalRandom.current().nextInt(STEPS_PER_YIELD) == 0) {
            yieldIfNeeded();
        }
    }

    private static void yieldIfNeeded() {
        try {
            ThreadControl.yieldIfNeeded();
        } catch (RuntimeException e) {
            if (WRAPS_CANCELLATION.isBound()) {
                throw new CancellationError(e);
            }
            throw e;
        }
    }

    /** {@code vertexNumber} counts the vertices of a whole geometry from 1. */
    static Coordinate createCoordinate(double x, double y, double z, int vertexNumber) {
        return vertexNumber % VERTICES_PER_YIELD == 0 ? new YieldingCoordinate(x, y, z) : new Coordinate(x, y, z);
    }

    static GeometryFactory createGeometryFactory() {
        return new GeometryFactory(wrapPrecisionModel(new PrecisionModel()), 0, new YieldingSequenceFactory());
    }

    /** Returns a copy of {@code model} that yields whenever it rounds a vertex. */
    public static PrecisionModel wrapPrecisionModel(PrecisionModel model) {
        return new PrecisionModel(model) {
            @Override
            public void makePrecise(Coordinate coordinate) {
                yieldIfNeeded();
                super.makePrecise(coordinate);
            }
        };
    }

    private static final class CancellationError extends Error {
        private final RuntimeException cancellation;

        CancellationError(RuntimeException cancellation) {
            this.cancellation = cancellation;
        }
    }

    private static final class YieldingSequenceFactory implements CoordinateSequenceFactory {
        @Override
        public CoordinateSequence create(Coordinate[] vertices) {
            yieldIfNeeded();
            return new YieldingSequence(vertices);
        }

        @Override
        public CoordinateSequence create(CoordinateSequence sequence) {
            return CoordinateArraySequenceFactory.instance().create(sequence);
        }

        @Override
        public CoordinateSequence create(int size, int dimension) {
            return CoordinateArraySequenceFactory.instance().create(size, dimension);
        }

        @Override
        public CoordinateSequence create(int size, int dimension, int measures) {
            return CoordinateArraySequenceFactory.instance().create(size, dimension, measures);
        }
    }

    private static final class YieldingSequence extends CoordinateArraySequence {
        private int readCount;

        YieldingSequence(Coordinate[] vertices) {
            super(vertices);
        }

        @Override
        public int size() {
            countRead();
            return super.size();
        }

        @Override
        public Coordinate[] toCoordinateArray() {
            countRead();
            return super.toCoordinateArray();
        }

        private void countRead() {
            if (++readCount % SEQUENCE_READS_PER_YIELD == 0) {
                yieldIfNeeded();
            }
        }
    }

    private static final class YieldingCoordinate extends Coordinate {
        YieldingCoordinate(double x, double y, double z) {
            super(x, y, z);
        }

        @Override
        public boolean equals2D(Coordinate other) {
            yieldIfNeeded();
            return super.equals2D(other);
        }

        @Override
        public double distance(Coordinate other) {
            yieldIfNeeded();
            return super.distance(other);
        }

        @Override
        public Coordinate copy() {
            return new YieldingCoordinate(x, y, z);
        }

        @Override
        public double getZ() {
            yieldIfNeeded();
            return z;
        }
    }
}
