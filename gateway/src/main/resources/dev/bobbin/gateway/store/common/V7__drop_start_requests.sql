-- Only a client's poll starts a statement, and no commit waits for a gateway. The waiting statements stay in queued_query.
DROP TABLE pending_start;
DROP TABLE gateway_registration;
DROP TABLE store_identity;
DROP INDEX queued_query_start;
ALTER TABLE queued_query DROP COLUMN start_state;
