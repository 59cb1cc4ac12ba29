# An erasure did not end beside later jobs

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** `admin erase` ran for as long as short restores kept starting, 2 s apart.
- **Cause:** A store walks its keys in order and waited for each unpublished index. Every new job has a higher index ID, and so lay ahead.
- **Fix:** The command already waits for the jobs that can have read erased rows. A store skips an index that is unpublished at a watermark from after that wait.
- **Test:** `TestEraseWaitsOnlyForJobsThatCanHaveReadErasedRows` in `store/merger`.
- **Cost:** None.
