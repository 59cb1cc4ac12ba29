# A past read includes a later commit of a meta leader that failed

- **Found by:** The developer of the fixes to continuous backups (a model), as what they leave.
- **Symptom:** A leader proposed a commit, got no replies, and was killed. A read at a time between the two had the row, which a query after that time had not
  seen.
- **Cause:** The time at which a commit became visible is replicated with the leader's next entry. Without that, the time of the proposal stood.
- **No exact answer exists:** The survivors have the same logs whether the leader got their replies and acknowledged the commit, or did not and served
  further reads.
- **Fix:** The successor records the period from that proposal to its election as one that the clock has passed twice. Reads, restores and `backup list` already refuse
  those, and the error now names the nearest times. A leader sends its samples in an empty entry after 10 idle ms, so a failover without a commit in flight refuses nothing.
  A restore of the latest state uses no time, and is unaffected.
- **Rejected:** Making each snapshot wait for the entries in flight adds a replication to every read. Dating the commit by the successor would omit acknowledged commits.
- **Test:** `TestTimeOfACommitThatItsLeaderDidNotCompleteIsRefused`, which fails without the fix, and `TestFailoverAfterACommitRefusesNoTime`.
- **Cost:** A failover under load refuses the times of its outage, which were mostly answered rightly. A period under 10 ms keeps the times of the proposals, like a step of that size.
  At under 100 commits a second, each can add one entry to meta's log.
