# A damaged index block stopped a store at every start

- **Found by** an independent tester of storage (a model).
- **Symptom.** One flipped bit in the index block of a delta table, beneath a range deletion, gave "the data directory is corrupt".
- **Cause.** Pebble's table statistics report corruption without naming the file, and the store took only errors with a file as repairable.
- **Fix.** No corruption error of a read fails the database. One without a file makes the repair loop scrub the delta, which finds the file.
- **Wrong guess.** The ingestion of a replica's new copy was suspected too. No damage of the replaced table made it fail in a test, so it is unchanged.
- **Test.** `TestDamageThatTableStatisticsMeetIsRepaired` in `store/disk`.
- **Cost.** One read of the delta after such an error. Pebble repeats the failed read until the replica is replaced.
