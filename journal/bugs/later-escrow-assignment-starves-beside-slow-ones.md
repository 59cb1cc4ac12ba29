# A later escrow assignment starved beside slow transactions

- **Found by:** An independent tester of the fixes to locks (a model). No release had the bug.
- **Symptom:** In a published table, a transaction's second escrow update of a row set a timestamp column. Beside four clients that set it in transactions of 1.5 s, it was still waiting after 20 s.
- **Cause:** [New assignments yielded](published-escrow-update-has-outdated-timestamp.md) for only one second in two, so slower ones never drained. Waiters also had no order.
- **Fix:** Requests that would exclude the earliest excluded waiter yield to it, while its holders drain by the rule for ordinary locks. That update now takes 3.8 s.
- **First attempt:** Yielding only to later assignments. A stream of those then starved the transactions that set the column in their first update.
- **Test:** `TestLaterAssignmentOfPublishedRowPassesAStreamOfSlowOthers`, and `TestFirstAssignmentOfPublishedRowPassesAStreamOfLaterAssignments` for the opposite direction.
- **Cost:** First assignments no longer pass waiting later ones. With eight clients of each kind and transactions of 50 ms, 7 s had 241 commits instead of 393, and the longest wait was 1.0 s instead of 5.2 s (one run each).
- **Limit:** As with an ordinary lock, nothing yields while a holder is older than 10 s.
