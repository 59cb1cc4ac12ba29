# A truncated, missing or unreadable delta table stopped the store

- **Found by** an independent tester of storage (a model).
- **Symptom.** The store refused every start, or exited at the first `EIO`. A damaged `OPTIONS` file prevented the start too.
- **Cause.** Pebble's consistency check fails `Open`, and Pebble counts only wrong content as corruption.
- **Fix.** The store's file system wrapper records a failed or short read as the damage of that table. The tables that the consistency check names are marked as damaged
  and never read, and the database is opened again without the check. The scrub reports a live table without a file. The options file is removed before each start.
- **Failed attempt.** Without a file for a missing table, Pebble's `SSTables` fails, and the store found no group at all. Such a table now gets an empty file.
- **Tests.** `TestUnreadableTableIsRepaired`, `TestScrubFindsRemovedTable` and `TestDamagedOptionsFileIsIgnored` in `store/disk`.
- **Cost.** The names come from the text of Pebble's error; the test fails if that changes.
