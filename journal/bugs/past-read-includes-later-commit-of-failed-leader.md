# A past read includes a later commit of a meta leader that failed

- **Found by:** The developer of the fixes to continuous backups (a model), as what they leave.
- **Symptom:** A leader proposed a commit, got no replies, and was killed. A read at a time between the two had the row, which a query after that time had not
  seen.
- **Cause:** The time at which a commit became visible is replicated with the leader's next entry. Without that, the time of the proposal stands.
- **Open:** [The fix for a leader that keeps running](past-read-included-a-later-commit.md) leaves this case. Making each snapshot wait for the entries in
  flight was rejected, since it adds a replication to every read.
- **No exact answer exists:** The survivors have the same logs whether the leader got their replies and acknowledged the commit, or did not and served
  further reads. A read at a later time must have the commit in the first run, and lack it in the second.
- **Rejected:** Refusing the times from the proposal to the successor's first entry. Under load, every failure of a leader would then refuse the moment of that
  failure, whose answer is right today unless the replies were lost. Dating the commit by the successor would omit acknowledged commits.
- **Test:** `past_read_includes_later_commit_of_failed_leader.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
