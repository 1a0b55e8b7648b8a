# A leader that no gateway reached kept its role

- **Found by:** a reader of the code.
- **Symptom:** No statement ran and no write committed while the gateways reached only the standbys.
- **Cause:** `Connectivity` ignored the gateways.
- **Fix:** A gateway marks its probes. A leader that has had none for 6 s hands over to a standby that has had them for 5 s, so the stop or
  start of a gateway causes no election. A gateway of release 0.2.0 does not mark its probes.
- **Failed attempts:** None.
- **Cost:** A leader without a gateway asks the standbys every 2 s.
- **Test:** `LeaderHandoverIT`, and `LeaderConnectivityTest`, which checks the limit of 20 s.
