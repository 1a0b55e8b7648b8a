# A changed location hid the protected lists and the garbage records

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** After `location` changed, `DROP` and a purge deleted the files of another catalog's registered table, and the purge of an
  earlier drop succeeded without deleting anything.
- **Cause:** Lists and records were read only below the present `location`.
- **Fix:** A registered table names the location of its lists in a property, and the collector also reads the lists in every directory above
  a table. `warehouse claim`, which a new location needs, links the records of earlier locations that the cluster has claimed.
- **Failed attempts:** None was built. Storing the locations in the catalog's database would let a test copy read and remove the original's
  records, and REST has no such storage.
- **Cost:** One listing for each directory above a table in each batch, and one listing of the catalog in each claim. The records of an
  earlier location stay hidden if the new one needs no claim, or if the claim names neither it nor finds a table in it.
- **Test:** `ChangedCatalogTest`.
- **Without a claim:** The collector now links a claimed location above its own by itself. A purge also searches above the catalog's tables, the
  ledger's dropped tables and a REST catalog's schemas, and fails if an unclaimed location has a record of its name. The first purge of a process
  therefore lists the catalog and scans the ledger. An earlier location to which none of these leads still needs its name in the claim.
  `aLocationThatNeedsNoClaimFindsTheEarlierRecords` and `aPurgeDeletesTheGarbageOfAnEarlierLocation` show it.
