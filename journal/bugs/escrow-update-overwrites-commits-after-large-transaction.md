# An escrow update overwrote commits after a large transaction

- **Found by:** An independent tester with a history checker (a model), after 65 clean runs.
- **Symptom:** A transaction locked a row, wrote 50,000 others, and made an escrow update of the row. Ordinary updates and deletions that committed
  while it was being resolved were overwritten by the next escrow update.
- **Cause:** A prepare got no lock on a key that an earlier prepare of its transaction held. A resolution in steps removed the earlier one first.
  The update then kept the row's base alive without a lock, and ordinary writes do not change a base.
- **Fix:** From cluster version 5 on, a prepare with an update always has its own intent on the row, whatever the lock's mode. Replicas of version 4
  must not diverge, so for their prepares the leader instead resolves all intents in memory in one step. Invariant I28 is asserted when a write is applied.
- **Rejected on reading:** Keeping every `LockEscrow` intent. A late copy of a prepare would then be added after later ones, and an undo stops at the first
  prepare that it does not cover. It also misses an update whose lock is merged into a stronger one.
- **Left at version 4:** A leader decides from its applied state, so one that is still catching up, or whose aborted prepare is in flight, can choose steps.
- **Test:** `TestEscrowUpdateIsLockedUntilItIsResolved` in `store/intents`, `TestEscrowUpdateOfLargeTransactionOverwritesNoCommit` in `testing/upgrade`, and
  the planted bug `escrow_update_outlives_its_lock`. Half of the simulation's seeds resolve one prepare a step.
- **Cost:** Three bytes in each logged prepare, and one intent for a repeated update. Before `admin upgrade`, a group with escrow updates resolves up to 64 MiB in one entry.
