# A migration dropped the table that had replaced its source

Found by an independent tester of the core (a model). A migration copied `events`. Another session renamed that table and created a new `events`, whose rows the migration's DROP then discarded.

The copy was recorded by the table's ID alone. The fix, test and cost are those of [the write that a migration lost](migration-loses-write-of-transaction-that-changed-table.md).
