# An erasure waited for the retained history of a later drop

- **Found by:** An independent tester of the tools (a model). Release 0.4 has it too.
- **Symptom:** With `--history-retention`, `admin erase` waited for "the snapshots that can read the dropped index" until its timeout, if a table or an index of several ranges was dropped in its first seconds.
- **Cause:** The bounds of a dropped index cannot be replaced, so the command waits for its removal. It had released the history only up to its own start.
- **Fix:** It releases the history up to that drop, once for each index that it waits for. Its last step releases that part anyway.
- **Test:** `TestEraseReleasesTheHistoryOfATableThatIsDroppedMeanwhile` in `tools/admin`, which did not end within 100 s without the fix.
- **Cost:** Each such release waits up to a minute for a slot that lags, and then invalidates it, as the others do.
