-- pg_restore --clean of an earlier release's dump leaves the tables that the dump does not have.
DROP TABLE IF EXISTS pending_start;
DROP TABLE IF EXISTS gateway_registration;
DROP TABLE IF EXISTS store_identity;

-- PENDING once a client has polled a detached query, and COMPLETE once a gateway has started it. Otherwise null.
ALTER TABLE queued_query ADD COLUMN start_state VARCHAR(16);
CREATE INDEX queued_query_start ON queued_query (outcome_millis) WHERE start_state = 'PENDING';

-- A query whose first poll was held while its cluster had no leader. required_owner is empty for an administrator.
CREATE TABLE pending_start (
    query_id VARCHAR(120) NOT NULL,
    required_owner TEXT NOT NULL
);

-- A gateway that may renew commit leases without the store until expiry_millis. It increments copy_count whenever it has
-- copied the rows of pending_cancellation to its data directory.
CREATE TABLE gateway_registration (
    gateway_id VARCHAR(36) PRIMARY KEY,
    expiry_millis BIGINT NOT NULL,
    copy_count BIGINT NOT NULL
);

-- Null in the rows of earlier releases. With the index, the sizes are summed without reading the statements.
ALTER TABLE queued_query ADD COLUMN user_name TEXT;
ALTER TABLE queued_query ADD COLUMN size_bytes INTEGER;
CREATE INDEX queued_query_size ON queued_query (outcome_millis, user_name, size_bytes);

-- The checksum of summary_json. Null in PostgreSQL, and in the rows of earlier releases.
ALTER TABLE query_history ADD COLUMN summary_checksum BIGINT;

-- A property of the store's file or table that a copy does not inherit, so that a restored backup is recognized.
CREATE TABLE store_identity (
    identity_text TEXT
);
