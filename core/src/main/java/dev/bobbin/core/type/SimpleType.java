package dev.bobbin.core.type;

import java.util.Locale;

/** The types that have no parameters. */
public enum SimpleType implements Type {
    /** The type of the literal NULL. Every value is null. */
    UNKNOWN(Representation.BOOLEAN),
    BOOLEAN(Representation.BOOLEAN),
    TINYINT(Representation.LONG),
    SMALLINT(Representation.LONG),
    INTEGER(Representation.LONG),
    BIGINT(Representation.LONG),
    /** A float, widened to a double. */
    REAL(Representation.DOUBLE),
    DOUBLE(Representation.DOUBLE),
    /** Days since 1970-01-01. */
    DATE(Representation.LONG),
    /** Months. */
    INTERVAL_YEAR_TO_MONTH(Representation.LONG),
    /** Milliseconds. */
    INTERVAL_DAY_TO_SECOND(Representation.LONG),
    VARBINARY(Representation.BYTES),
    /** Normalized JSON text in UTF-8. */
    JSON(Representation.BYTES),
    /** 16 bytes, most significant first. */
    UUID(Representation.BYTES),
    /** The 16 bytes of an IPv6 address, to which an IPv4 address is mapped. */
    IPADDRESS(Representation.BYTES),
    // The sketches, in Trino's serialized forms.
    HYPERLOGLOG(Representation.BYTES),
    P4_HYPERLOGLOG(Representation.BYTES),
    SET_DIGEST(Representation.BYTES),
    TDIGEST(Representation.BYTES),
    QDIGEST_BIGINT(Representation.BYTES),
    QDIGEST_DOUBLE(Representation.BYTES),
    QDIGEST_REAL(Representation.BYTES),
    /** Little-endian extended WKB, which has an SRID only if that is not 0. Equal values have equal bytes. */
    GEOMETRY(Representation.BYTES),
    /** A {@link #GEOMETRY} of longitudes and latitudes. */
    SPHERICAL_GEOGRAPHY(Representation.BYTES),
    /** The result of {@link BingTile#encode}. */
    BING_TILE(Representation.LONG),
    /** See {@link Colors}. */
    COLOR(Representation.LONG),
    /** A decimal floating-point number; see {@link Numbers}. It does not coerce to a double, so it is not {@link Types#isNumeric}. */
    NUMBER(Representation.BYTES);

    private final Representation representation;

    SimpleType(Representation representation) {
        this.representation = representation;
    }

    @Override
    public Representation getRepresentation() {
        return representation;
    }

    @Override
    public String toString() {
        String name = name().toLowerCase(Locale.ROOT);
        return switch (this) {
            case HYPERLOGLOG -> "HyperLogLog";
            case P4_HYPERLOGLOG -> "P4HyperLogLog";
            case SET_DIGEST -> "SetDigest";
            case GEOMETRY -> "Geometry";
            case SPHERICAL_GEOGRAPHY -> "SphericalGeography";
            case BING_TILE -> "BingTile";
            case QDIGEST_BIGINT, QDIGEST_DOUBLE, QDIGEST_REAL -> name.replace('_', '(') + ")";
            default -> name.replace('_', ' ');
        };
    }
}
