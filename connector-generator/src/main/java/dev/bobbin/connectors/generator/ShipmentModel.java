package dev.bobbin.connectors.generator;

import static dev.bobbin.connectors.generator.GeneratedColumn.NULL;
import static dev.bobbin.core.type.TimeUnits.MICROS_PER_SECOND;

import java.time.LocalDate;
import java.util.List;

/** The facts about a shipment that several freight tables share, as functions of the shipment's index. */
final class ShipmentModel {
    static final int DEPOT_COUNT = 400;
    static final int CARRIER_COUNT = 40;
    static final long FIRST_SHIP_DAY = LocalDate.of(2023, 1, 1).toEpochDay();
    static final List<String> SERVICE_LEVELS = List.of("economy", "standard", "express", "overnight");
    static final List<String> STATUSES = List.of("delivered", "in_transit", "returned", "lost", "cancelled");

    private static final int SHIP_DAY_COUNT = 1096;
    private static final long SECONDS_PER_DAY = 86_400;
    private static final int[] SERVICE_LEVEL_PERCENTS = {30, 75, 93};
    private static final int[] STATUS_PERCENTS = {90, 94, 97, 98};
    private static final int[] PROMISED_DAYS = {7, 4, 2, 1};
    private static final int LARGEST_CUSTOMER_PERCENT = 25;
    private static final int NULL_CUSTOMER_PERCENT = 2;
    /** Twelve digits in base 32. */
    private static final long TRACKING_CODE_COUNT = 1L << 60;

    private final long shipmentCount;
    private final long customerCount;
    private final RandomStream tracking;
    private final RandomStream customerKind;
    private final RandomStream customer;
    private final RandomStream origin;
    private final RandomStream destination;
    private final RandomStream serviceLevel;
    private final RandomStream status;
    private final RandomStream pickupTime;
    private final RandomStream transitTime;
    private final RandomStream weight;

    ShipmentModel(RandomStream random, long shipmentCount, long customerCount) {
        this.shipmentCount = shipmentCount;
        this.customerCount = customerCount;
        tracking = random.derive("tracking");
        customerKind = random.derive("customer kind");
        customer = random.derive("customer");
        origin = random.derive("origin");
        destination = random.derive("destination");
        serviceLevel = random.derive("service level");
        status = random.derive("status");
        pickupTime = random.derive("pickup time");
        transitTime = random.derive("transit time");
        weight = random.derive("weight");
    }

    long getShipmentCount() {
        return shipmentCount;
    }

    long getCustomerCount() {
        return customerCount;
    }

    /** Returns a code that differs for every index, also beyond the shipment count. */
    long getTrackingCode(long shipment) {
        return tracking.permute(shipment, TRACKING_CODE_COUNT);
    }

    long getCustomerId(long shipment) {
        int percentile = customerKind.getInt(shipment, 100);
        if (percentile < LARGEST_CUSTOMER_PERCENT) {
            return 1;
        }
        return percentile < LARGEST_CUSTOMER_PERCENT + NULL_CUSTOMER_PERCENT
                ? NULL
                : 2 + customer.getSkewed(shipment, customerCount - 1);
    }

    long getOriginDepotId(long shipment) {
        return 1 + origin.getSkewed(shipment, DEPOT_COUNT);
    }

    long getDestinationDepotId(long shipment) {
        return 1 + destination.getSkewed(shipment, DEPOT_COUNT);
    }

    int getServiceLevel(long shipment) {
        return serviceLevel.getWeighted(shipment, SERVICE_LEVEL_PERCENTS);
    }

    int getStatus(long shipment) {
        return status.getWeighted(shipment, STATUS_PERCENTS);
    }

    boolean isDelivered(long shipment) {
        return getStatus(shipment) == 0;
    }

    long getShipDay(long shipment) {
        return FIRST_SHIP_DAY + shipment * SHIP_DAY_COUNT / shipmentCount;
    }

    long getPromisedDay(long shipment) {
        return getShipDay(shipment) + PROMISED_DAYS[getServiceLevel(shipment)];
    }

    long getWeightHundredthsKg(long shipment) {
        return 10 + weight.getSkewed(shipment, 50_000);
    }

    /** Returns the epoch microseconds at which {@code progress}, from 0 (pickup) to 1 (delivery), is reached. */
    long getTimeMicros(long shipment, double progress) {
        long pickupSecond = getShipDay(shipment) * SECONDS_PER_DAY + pickupTime.getInt(shipment, (int) SECONDS_PER_DAY);
        long promisedSeconds = PROMISED_DAYS[getServiceLevel(shipment)] * SECONDS_PER_DAY;
        long transitSeconds = promisedSeconds / 3 + transitTime.getSkewed(shipment, promisedSeconds);
        return (pickupSecond + (long) (transitSeconds * progress)) * MICROS_PER_SECOND;
    }
}
