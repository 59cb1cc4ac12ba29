# A crash lost locks of 0.4 s after a prepare

- **Found by:** A reader who compared the documents (a model): the manual says 0.2 s, and the internals added 200 ms after a prepare.
- **Symptom:** A transaction that had prepared some of its writes got 40001 after a store's crash, for a lock that was older than promised.
- **Cause:** The leader delayed the logging of locks after any prepare, to save a log entry if the commit followed.
- **Fix:** That delay is removed.
- **Test:** `TestPrepareDoesNotDelayTheLoggingOfLocks` in `store/locktable`.
- **Cost:** The locks of a transaction that ends 0.1 to 0.4 s after its first one can now be logged although it has prepared. A group's leader
  proposes such records at most ten times a second (not timed).
