-- Release 0.1.0 ignores migrations above its own version 2, but refuses a store with an unknown one below that.
SELECT 1;
