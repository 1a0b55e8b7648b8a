# An import from several claimed directories was not listed

- **Found by:** The developer of [the lists in another cluster's storage](registration-in-invisible-catalog.md).
- **Symptom:** One statement imported files from two directories that another cluster had claimed. That cluster's `DROP` deleted them.
- **Cause:** `ForeignLists` looked for claims only in and above the files' common directory, and for a registration only above the metadata file.
- **Fix:** It also finds the nearest claim of each directory with an imported file, and lists there the files below it. A registration does so for the table's directories and for those of its files
  outside them. The list in the common directory stays, since the owner reads no list below its table's location.
- **Failed attempts:** None.
- **Cost:** One listing for each directory with imported files, 32 at a time, in each commit attempt. A registration reads its manifests once more. Not timed. A registration that is refused after the
  owner has deleted its manifests can leave a list outside the table's directories.
- **Test:** `OtherClusterTest.theOwnerKeepsFilesThatAreImportedFromSeveralClaimedDirectories`, and the three tests after it.
