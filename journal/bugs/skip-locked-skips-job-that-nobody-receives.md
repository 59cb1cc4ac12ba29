# SKIP LOCKED skipped a job that nobody received

- **Found by:** Independent testers of commits and of locks (models), with a history checker under random faults.
- **Symptom:** A scan of a queue passed over a job that no other transaction had received, in 2 of 20 runs of 70 s. It takes no fault: twelve workers
  with pauses of up to 6 ms gave 9 such scans among 3,659 in 20 s.
- **Cause:** A trace of each lock request showed two holders, both statements that locked the job and then chose others:
  - A request skipped a key whose holder had ended, and locked later ones. Once meta had reported the end, the statement released them and took the earlier key.
  - A short result released its rows and restarted. Before that release was added, it kept them until its transaction ended, even if it then returned newer rows.
- **Fix:** A request locks only the first keys that the limit needs, until meta has confirmed the holders of those that it skips. A restart keeps its
  locks, and its next attempt takes those rows first. If it no longer finds one among its candidates, the end of the statement releases that.
  The same workers then gave no such scan among 5,151, nor among 6,106 beside moves and network faults.
- **Test:** `TestDeferredWrites/EndedHolderCausesNoLockOfALaterKey`, `RestartReturnsTheKeysThatItHasLocked` and `RestartReleasesTheKeysThatItDoesNotReturn` in `kv/transaction`.
- **Cost:** A claim that skips one of its first rows makes a second call to the store, and the first examines the whole batch (not timed).
- **A third holder:** With all clients and faults, 1 of 5,029 scans still skipped a job, beside a stalled connection. By the history's times, a request that was repeated
  had released its locks, and lost the job to a later statement. Such a request, and one that meets a move, now keeps its result (`RepeatedRequestKeepsItsKeys`).
- **Logged locks:** A restart [kept the rows](restarted-claim-keeps-logged-locks.md) that it no longer returned, if their locks were logged.
- **Limit:** Beyond 16,384 locks of a transaction, a repeated request releases its locks and asks for the same keys again.
