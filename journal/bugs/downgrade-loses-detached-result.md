# The documented way back lost unread detached results

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** After a downgrade to 0.2.0, `attach_query` did not find a result that nobody had read.
- **Cause:** The steps replaced the gateways first, and the drain of a 0.2.0 gateway ignores such results.
- **Fix:** The procedure replaces the gateways last. The code of 0.2.0 cannot change.
- **Cost:** None.
- **Test:** A script that follows the new steps with both releases. The test suite has no test of this fix: it changes only the manual's order of steps, and the two orders differ only with a gateway of 0.2.0, whose binary the suite lacks. The wait of the newer drain is tested for [drain-forgets-readers](drain-forgets-readers.md).
