-- PENDING once a client has polled a detached query, and COMPLETE once a gateway has started it. Otherwise null.
ALTER TABLE queued_query ADD COLUMN start_state VARCHAR(16);
CREATE INDEX queued_query_start ON queued_query (outcome_millis) WHERE start_state = 'PENDING';

-- A query whose first poll was held while its cluster had no leader. required_owner is empty for an administrator.
CREATE TABLE pending_start (
    query_id VARCHAR(120) NOT NULL,
    required_owner TEXT NOT NULL
);
