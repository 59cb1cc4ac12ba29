# After a store's crash, escrow updates yielded to an excluded one without end

- **Found by:** An independent tester of the core (a model). No release had the bug.
- **Symptom:** A transaction had prepared an escrow update with a timestamp, and its leader crashed before it logged the lock. Later assignments then waited for as long as
  that transaction was open, and a deadlock through that wait was never detected.
- **Cause:** [The yield](later-escrow-assignment-starves-beside-slow-ones.md) lasts while the excluding holders are young. One without an entry in the new leader's table counted as new at each poll.
- **Fix:** It counts as idle, as it does for an ordinary waiter.
- **Test:** `TestUpdatesDoNotYieldWhileAnInheritedUpdateExcludesTheWaiter` in `store/locktable`, which failed without the fix.
- **Cost:** Until such a holder ends, new assignments pass the excluded update.
