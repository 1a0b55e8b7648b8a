# Edits of five tests had dropped a check

- **Found by:** a review of the tests that had changed without a second reader.
- **Cause:** Each test was adapted to a change of the system, and kept only the part that still passed unchanged.
- **Result:** The system passes all five restored checks, so they hid no bug.

| Commit | What was no longer checked | Test |
|---|---|---|
| `70461024` | Commits of locked catalog rows are repeated, and succeed after the unlock | `CatalogFaultsIT.aCoordinatorRepeatsCommitsOfLockedRowsUntilTheUnlock` |
| `a5e44aae` | With default settings, the file of a deleted object disappears | `NodeLifecycleTest.filesOfDeletedObjectsDoNotStay` |
| `859d9875` | A result that cannot fit fails early. It now does after 33 tasks instead of 150 to 170 | `SpoolCapacityTest.resultThatCannotFitFailsBeforeItFillsTheSpool` |
| `f4ad6a60` | Large footers are read in turn, and not only parsed in turn | `FooterMemoryTest.largeFootersOfOneStoreAreReadInTurn` |
| `029efcaa` | A coordinator recovers from a damaged cluster token | `TokenExchangeTest.aPeerReplacesADamagedToken` |

- **Cost:** The first two tests wait for real timeouts: at least 5 s beside a deployment's start, and 20 s.
