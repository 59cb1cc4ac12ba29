# A repeated backup trusted a file whose name was not durable

- **Found by:** an independent tester of the system's assumptions (a model).
- **Symptom:** After a failed directory sync, the next backup succeeded without syncing, and a power loss could remove the file.
- **Cause:** A present file or directory was taken for a durable one.
- **Fix:** Writing or reusing a file syncs each directory up to the location. A new directory whose sync fails is removed.
- **Test:** `TestOnlyIntactAndDurableSegmentIsReused`.
- **Cost:** Three directory syncs for each file; not timed.
