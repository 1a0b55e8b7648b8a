# Generated gateways had separate stores

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** With two gateways in the list of hosts, a drain never ended, and a queued query got status 404 from the other gateway.
- **Cause:** Each used its own SQLite file unless the operator set `gateway.store.url`, which the install steps did not mention.
- **Fix:** `generate-config` writes `gateway.store.shared=true` for several gateways, which then do not start without that URL.
- **Cost:** One property. Files that were generated earlier lack it.
- **Test:** `GenerateConfigCommandTest`. The tester's script needs gateways that start, so its replacement also accepts the refusal.
