# A finished resolution delayed each prepare

- **Found by:** An independent tester of commits under faults (a model).
- **Symptom:** After a transaction of 5,000 rows and one more, each write of 2 KiB slept for a second while any large transaction was open in its group.
- **Cause:** Only a step with large prepares updated the group's flag of a resolution in progress. A last step with only small ones left it set.
- **Fix:** Each step of a transaction that an earlier one has begun updates it.
- **Test:** `TestResolutionEndsWithItsLastSmallPrepare` in `store/intents`.
- **Cost:** None.
