# JDBC failed behind HAProxy with over 80 open prepared statements

**Found by** an independent tester of the clients.

**Symptom.** From the 82nd open statement on, every request of the connection got status 400.

**Cause.** The driver sends one header for each statement, and HAProxy allows 101 by default.

**Fix.** `deploy/haproxy.cfg` sets `tune.http.maxhdr` to its maximum.

**Cost.** Operators must add the line to their own copies.

**Test.** `GatewayKillIT.passesOneHeaderForEachOpenPreparedStatement`.
