package dev.bobbin.connectors.generator;

import static dev.bobbin.connectors.generator.GeneratedColumn.NULL;
import static dev.bobbin.connectors.generator.GeneratedColumn.ofBooleans;
import static dev.bobbin.connectors.generator.GeneratedColumn.ofDoubles;
import static dev.bobbin.connectors.generator.GeneratedColumn.ofIdentifiers;
import static dev.bobbin.connectors.generator.GeneratedColumn.ofLabels;
import static dev.bobbin.connectors.generator.GeneratedColumn.ofLongs;
import static dev.bobbin.connectors.generator.ShipmentModel.CARRIER_COUNT;
import static dev.bobbin.connectors.generator.ShipmentModel.DEPOT_COUNT;
import static dev.bobbin.core.type.SimpleType.BIGINT;
import static dev.bobbin.core.type.SimpleType.DATE;
import static dev.bobbin.core.type.SimpleType.INTEGER;

import com.google.common.base.Splitter;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;
import java.util.function.LongUnaryOperator;

/**
 * The shipment history of a freight company. One customer has a quarter of the shipments, join keys have NULLs, and scan
 * events and invoices are in an order unrelated to that of their shipments.
 */
public final class FreightGenerator {
    public static final long DEFAULT_SEED = 1;

    private static final int SHIPMENTS_PER_SCALE = 1_000_000;
    private static final int CUSTOMERS_PER_SCALE = 50_000;
    private static final int EVENTS_PER_SHIPMENT = 4;
    private static final int SHIPMENTS_PER_SURCHARGE = 5;
    private static final int HUB_COUNT = 20;
    private static final int PAYMENT_TERM_DAYS = 30;
    private static final Type MONEY = new DecimalType(12, 2);
    private static final Type TIMESTAMP = new TimestampType(6, false);
    private static final List<String> COUNTRIES = splitLabels("DE,FR,NL,PL,IT,ES,GB,CH,SE,US");
    private static final List<String> SEGMENTS =
            splitLabels("retail,manufacturing,healthcare,automotive,technology,agriculture");
    private static final List<String> NOTES = splitLabels(
            "leave at reception,damaged packaging,call before delivery,"
                    + "keep upright,customs documents attached,signature required,repacked after damaged pallet,keep refrigerated");
    private static final List<String> EVENT_TYPES = splitLabels("pickup,departure,arrival,delivery,exception");
    private static final List<String> EXCEPTION_CODES = splitLabels("damaged,address,weather,customs,refused");
    private static final int EXCEPTION_EVENT = EVENT_TYPES.indexOf("exception");
    private static final int[] CURRENCY_PERCENTS = {70, 85, 95};
    private static final int[] INVOICE_STATUS_PERCENTS = {85, 95, 99};

    private final RandomStream random;
    private final ShipmentModel model;

    private FreightGenerator(double scaleFactor, long seed) {
        random = new RandomStream(seed);
        model = new ShipmentModel(
                random, Math.round(SHIPMENTS_PER_SCALE * scaleFactor), Math.round(CUSTOMERS_PER_SCALE * scaleFactor));
    }

    public static List<TableGenerator> createAll(double scaleFactor, long seed) {
        FreightGenerator generator = new FreightGenerator(scaleFactor, seed);
        return List.of(
                generator.createShipments(),
                generator.createScanEvents(),
                generator.createInvoices(),
                generator.createCustomers(),
                generator.createDepots(),
                generator.createCarriers());
    }

    private TableGenerator createShipments() {
        LongToIntFunction note = createUniform("note", NOTES.size() * 20 / 3);
        return new IndexedTableGenerator(
                "shipments",
                model.getShipmentCount(),
                ofLongs("shipment_id", BIGINT, row -> row + 1),
                createTrackingNumbers(model::getTrackingCode),
                ofLongs("customer_id", BIGINT, model::getCustomerId),
                ofLongs("origin_depot_id", INTEGER, model::getOriginDepotId),
                ofLongs("destination_depot_id", INTEGER, model::getDestinationDepotId),
                ofLongs("carrier_id", INTEGER, addNulls("carrier", 3, createSkewed("carrier", 1, CARRIER_COUNT))),
                ofLabels("service_level", ShipmentModel.SERVICE_LEVELS, model::getServiceLevel),
                ofLabels("status", ShipmentModel.STATUSES, model::getStatus),
                ofLongs("ship_date", DATE, model::getShipDay),
                ofLongs("promised_date", DATE, model::getPromisedDay),
                ofLongs("delivered_at", TIMESTAMP, row -> model.isDelivered(row) ? model.getTimeMicros(row, 1) : NULL),
                ofLongs("weight_kg", new DecimalType(9, 2), model::getWeightHundredthsKg),
                ofLongs("piece_count", INTEGER, createSkewed("pieces", 1, 24)),
                ofLongs("declared_value", MONEY, addNulls("value", 10, createSkewed("value", 500, 2_000_000))),
                ofBooleans("is_fragile", createChance("fragile", 12)),
                ofLabels("notes", NOTES, row -> {
                    int index = note.applyAsInt(row);
                    return index < NOTES.size() ? index : NULL;
                }));
    }

    private TableGenerator createScanEvents() {
        long eventCount = model.getShipmentCount() * EVENTS_PER_SHIPMENT;
        RandomStream order = random.derive("event order");
        RandomStream misread = random.derive("misread");
        LongUnaryOperator scan = row -> order.permute(row, eventCount);
        LongToIntFunction eventType = row -> getEventType(scan.applyAsLong(row));
        LongToIntFunction exceptionCode = createUniform("exception", EXCEPTION_CODES.size());
        LongUnaryOperator trackingCode = row -> model.getTrackingCode(
                misread.getInt(row, 200) == 0
                        ? model.getShipmentCount() + row
                        : scan.applyAsLong(row) / EVENTS_PER_SHIPMENT);
        return new IndexedTableGenerator(
                "scan_events",
                eventCount,
                ofLongs("event_id", BIGINT, row -> row + 1),
                createTrackingNumbers(addNulls("label", 1, trackingCode)),
                ofLongs("depot_id", INTEGER, addNulls("scan depot", 2, scan.andThen(this::getEventDepotId))),
                ofLabels("event_type", EVENT_TYPES, eventType),
                ofLongs("event_time", TIMESTAMP, scan.andThen(this::getEventTimeMicros)),
                ofLongs("scanner_id", INTEGER, createSkewed("scanner", 1, 20_000)),
                ofLongs("dwell_minutes", INTEGER, addNulls("dwell", 20, createSkewed("dwell", 0, 720))),
                ofLabels(
                        "exception_code",
                        EXCEPTION_CODES,
                        row -> eventType.applyAsInt(row) == EXCEPTION_EVENT ? exceptionCode.applyAsInt(row) : NULL));
    }

    /** @param scan the shipment's index times {@link #EVENTS_PER_SHIPMENT}, plus the step of its journey */
    private int getEventType(long scan) {
        int step = (int) (scan % EVENTS_PER_SHIPMENT);
        return step < EVENTS_PER_SHIPMENT - 1 || model.isDelivered(scan / EVENTS_PER_SHIPMENT) ? step : EXCEPTION_EVENT;
    }

    private long getEventDepotId(long scan) {
        long shipment = scan / EVENTS_PER_SHIPMENT;
        return scan % EVENTS_PER_SHIPMENT < EVENTS_PER_SHIPMENT / 2
                ? model.getOriginDepotId(shipment)
                : model.getDestinationDepotId(shipment);
    }

    private long getEventTimeMicros(long scan) {
        return model.getTimeMicros(
                scan / EVENTS_PER_SHIPMENT, scan % EVENTS_PER_SHIPMENT / (EVENTS_PER_SHIPMENT - 1.0));
    }

    private TableGenerator createInvoices() {
        long shipmentCount = model.getShipmentCount();
        long invoiceCount = shipmentCount + shipmentCount / SHIPMENTS_PER_SURCHARGE;
        RandomStream order = random.derive("invoice order");
        RandomStream currency = random.derive("currency");
        RandomStream status = random.derive("invoice status");
        LongUnaryOperator charge = row -> order.permute(row, invoiceCount);
        LongUnaryOperator shipment = charge.andThen(
                index -> index < shipmentCount ? index : (index - shipmentCount) * SHIPMENTS_PER_SURCHARGE);
        LongUnaryOperator billingDelay = createSkewed("billing delay", 1, 14);
        LongUnaryOperator paymentDelay = createSkewed("payment delay", 5, 85);
        LongUnaryOperator fee = createSkewed("fee", 450, 9000);
        LongUnaryOperator invoiceDay =
                row -> model.getShipDay(shipment.applyAsLong(row)) + billingDelay.applyAsLong(row);
        LongUnaryOperator amount = row -> {
            long index = charge.applyAsLong(row);
            return fee.applyAsLong(row) + (index < shipmentCount ? model.getWeightHundredthsKg(index) : 0);
        };
        LongToIntFunction statusIndex = row -> status.getWeighted(row, INVOICE_STATUS_PERCENTS);
        return new IndexedTableGenerator(
                "invoices",
                invoiceCount,
                ofLongs("invoice_id", BIGINT, row -> row + 1),
                ofIdentifiers("invoice_number", "INV-", 12, 10, row -> row + 1),
                ofLongs("shipment_id", BIGINT, addNulls("invoiced shipment", 2, shipment.andThen(index -> index + 1))),
                ofLongs("customer_id", BIGINT, shipment.andThen(model::getCustomerId)),
                ofLabels(
                        "invoice_type",
                        splitLabels("freight,surcharge"),
                        row -> charge.applyAsLong(row) < shipmentCount ? 0 : 1),
                ofLongs("invoice_date", DATE, invoiceDay),
                ofLongs("due_date", DATE, invoiceDay.andThen(day -> day + PAYMENT_TERM_DAYS)),
                ofLongs(
                        "paid_date",
                        DATE,
                        row -> statusIndex.applyAsInt(row) == 0
                                ? invoiceDay.applyAsLong(row) + paymentDelay.applyAsLong(row)
                                : NULL),
                ofLongs("amount", MONEY, amount),
                ofLongs("tax_amount", MONEY, amount.andThen(cents -> cents * 19 / 100)),
                ofLabels(
                        "currency",
                        splitLabels("EUR,USD,GBP,CHF"),
                        row -> currency.getWeighted(row, CURRENCY_PERCENTS)),
                ofLabels("status", splitLabels("paid,open,disputed,void"), statusIndex));
    }

    private TableGenerator createCustomers() {
        return new IndexedTableGenerator(
                "customers",
                model.getCustomerCount(),
                ofLongs("customer_id", BIGINT, row -> row + 1),
                ofIdentifiers("name", "Customer ", 10, 10, row -> row + 1),
                createUniformLabels("customers", "segment", SEGMENTS),
                createUniformLabels("customers", "country", COUNTRIES),
                ofLongs("home_depot_id", INTEGER, createSkewed("home depot", 1, DEPOT_COUNT)),
                ofLongs(
                        "signup_date",
                        DATE,
                        createSkewed("signup", 1, 3650).andThen(days -> ShipmentModel.FIRST_SHIP_DAY - days)),
                ofLongs("credit_limit", MONEY, addNulls("credit", 15, createSkewed("credit", 100_000, 50_000_000))),
                ofIdentifiers(
                        "account_manager",
                        "Manager ",
                        3,
                        10,
                        addNulls("manager", 30, createSkewed("manager", 1, 200))));
    }

    private TableGenerator createDepots() {
        return new IndexedTableGenerator(
                "depots",
                DEPOT_COUNT,
                ofLongs("depot_id", INTEGER, row -> row + 1),
                ofIdentifiers("code", "D", 4, 10, row -> row + 1),
                createUniformLabels("depots", "region", splitLabels("north,south,east,west,central")),
                createUniformLabels("depots", "country", COUNTRIES),
                ofLongs("capacity", INTEGER, createSkewed("capacity", 500, 20_000)),
                ofBooleans("is_hub", row -> row < HUB_COUNT));
    }

    private TableGenerator createCarriers() {
        LongToIntFunction rating = createUniform("rating", 41);
        return new IndexedTableGenerator(
                "carriers",
                CARRIER_COUNT,
                ofLongs("carrier_id", INTEGER, row -> row + 1),
                ofIdentifiers("name", "Carrier ", 2, 10, row -> row + 1),
                createUniformLabels("carriers", "mode", splitLabels("road,rail,air,sea")),
                ofDoubles("rating", row -> (10 + rating.applyAsInt(row)) / 10.0),
                ofBooleans("is_contracted", createChance("contract", 70)));
    }

    private static GeneratedColumn createTrackingNumbers(LongUnaryOperator code) {
        return ofIdentifiers("tracking_number", "BB", 12, 32, code);
    }

    private GeneratedColumn createUniformLabels(String table, String column, List<String> labels) {
        return ofLabels(column, labels, createUniform(table + "." + column, labels.size()));
    }

    private LongToIntFunction createUniform(String streamName, int bound) {
        RandomStream stream = random.derive(streamName);
        return row -> stream.getInt(row, bound);
    }

    private LongUnaryOperator createSkewed(String streamName, long minimum, long valueCount) {
        RandomStream stream = random.derive(streamName);
        return row -> minimum + stream.getSkewed(row, valueCount);
    }

    private LongPredicate createChance(String streamName, int percent) {
        RandomStream stream = random.derive(streamName);
        return row -> stream.getInt(row, 100) < percent;
    }

    private LongUnaryOperator addNulls(String streamName, int percent, LongUnaryOperator function) {
        RandomStream stream = random.derive(streamName + " is null");
        return row -> stream.getInt(row, 100) < percent ? NULL : function.applyAsLong(row);
    }

    private static List<String> splitLabels(String labels) {
        return Splitter.on(',').splitToList(labels);
    }
}
