# A replica spun on a damaged filter block

- **Found by** an independent tester of histories (a model).
- **Symptom.** After one flipped bit, a replica stayed inside one log entry, used a whole core, and could not take its repair.
- **Cause.** `disk.Cursor` kept reading after an error. Each key of the entry read the block again, and Pebble searches a bad block for the flipped bit each time.
- **Fix.** A cursor reads nothing after its first error.
- **Test.** `TestCursorReadsNothingAfterDamage` in `store/disk`.
- **Cost.** One comparison for each read.
