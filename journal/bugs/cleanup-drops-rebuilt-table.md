# The clean-up of CREATE TABLE AS dropped a rebuilt table

- **Found by:** an independent tester of table writes.
- **Symptom:** Another client rebuilt a new REST table with its properties and swapped the names. Five minutes after the creation the table
  was gone.
- **Cause:** A table with the creation's key in its properties and another UUID was taken for a delayed repetition. Other engines copy
  properties. The properties of client keys were trusted alike, so a keyed `INSERT` into the copy added nothing.
- **Fix:** A repetition must have the snapshot of one of this change's markers, no other snapshot and no later commit, and its metadata file
  is compared again under the temporary name. A client key's property has the table's UUID.
- **Cost:** One listing of the metadata directory for each creation. A client key's value has one more part, which 0.2.0 ignores.
- **Test:** `RestOutcomeTest.cleanUpKeepsATableThatHasTheNameAndPropertiesOfACreatedOne`, `ignoresAClientKeyThatWasCopiedFromAnotherTable`.
