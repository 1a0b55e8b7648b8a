-- Windows, filters and distinct counts of an overnight batch. Each query returns one row.

-- query: running_balance
-- A window above a join. One customer has a quarter of the rows.
SELECT count(*), max(balance), sum(balance)
FROM (
    SELECT sum(i.amount) OVER (PARTITION BY s.customer_id ORDER BY s.ship_date, i.invoice_id) balance
    FROM shipments s JOIN invoices i ON i.shipment_id = s.shipment_id);

-- query: segment_exceptions
-- Filters on two tables keep about 1.4% of the largest one.
SELECT count(*), sum(n), sum(dwell)
FROM (
    SELECT e.depot_id, e.event_type, count(*) n, sum(e.dwell_minutes) dwell
    FROM scan_events e
    JOIN shipments s ON s.tracking_number = e.tracking_number
    JOIN customers c ON c.customer_id = s.customer_id
    WHERE c.segment = 'healthcare' AND s.ship_date >= DATE '2025-10-01' AND c.customer_id > 10
    GROUP BY 1, 2);

-- query: value_percentiles
-- A window without partitions.
SELECT count(*), sum(n), sum(top_value)
FROM (
    SELECT bucket, count(*) n, max(declared_value) top_value
    FROM (SELECT declared_value, ntile(100) OVER (ORDER BY declared_value, shipment_id) bucket FROM shipments)
    GROUP BY 1);

-- query: lane_medians
-- An exact median of each origin depot: 400 keys of uneven size.
SELECT count(*), sum(median_weight)
FROM (
    SELECT origin_depot_id, avg(weight_kg) median_weight
    FROM (
        SELECT origin_depot_id, weight_kg, row_number() OVER (PARTITION BY origin_depot_id ORDER BY weight_kg) row_index,
            count(*) OVER (PARTITION BY origin_depot_id) row_count
        FROM shipments)
    WHERE row_index IN ((row_count + 1) / 2, (row_count + 2) / 2)
    GROUP BY 1);

-- query: customer_sessions
-- Two chained windows: a customer's bursts of shipments.
SELECT count(*), sum(n), max(n)
FROM (
    SELECT customer_id, burst, count(*) n
    FROM (
        SELECT customer_id, sum(is_start) OVER (PARTITION BY customer_id ORDER BY ship_date, shipment_id) burst
        FROM (
            SELECT customer_id, ship_date, shipment_id,
                IF(date_diff('day', lag(ship_date) OVER (PARTITION BY customer_id ORDER BY ship_date, shipment_id), ship_date) <= 30, 0, 1) is_start
            FROM shipments))
    GROUP BY 1, 2);

-- query: depot_reach
-- Distinct counts under a rollup.
SELECT count(*), sum(customer_count), sum(shipment_count)
FROM (
    SELECT origin_depot_id, service_level, count(DISTINCT customer_id) customer_count, count(*) shipment_count
    FROM shipments GROUP BY ROLLUP (origin_depot_id, service_level));
