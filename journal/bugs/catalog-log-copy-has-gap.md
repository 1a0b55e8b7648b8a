# A live copy of the catalog log could have a gap

- **Found by:** an independent tester of release 0.2.0.
- **How it showed:** `cp -r` copied an entry but not the four before it, and the whole restored catalog was unreadable.
- **Cause:** A directory listing is no snapshot.
- **Fix:** [`back-up-catalog`](live-backup-unreadable.md) copies the entries by number. For an older backup with such a gap, the error now
  names the cure.
- **Rejected:** Ending the log at the gap automatically. Such a copy may lack its end marker too, and then the gap looks the same as a lost
  entry.
- **Cost:** None beyond that of the command.
- **Test:** `CatalogBackupTest.restoresTablesWhoseFilesWereDeletedDuringTheBackup` appends entries during the backup. The script's
  replacement runs the command on a growing log of over 1,000 entries, with slow listings.
