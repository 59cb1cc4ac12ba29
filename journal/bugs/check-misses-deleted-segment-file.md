# A check missed a deleted segment file

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** A running store's segment files were deleted, or replaced by a rename. `admin check` reported no problem and nothing was repaired, so
  the same on each store in turn lost the table at the next restart.
- **Cause:** The scrub read each file through its open descriptor.
- **Fix:** It opens the file by its name, as it already did for the delta. The files of the Raft log are still checked only at a start.
- **Test:** `TestScrubFindsADeletedOrReplacedFile` in `store/files`.
- **Cost:** One `stat` and one `open` for each file and scrub.
