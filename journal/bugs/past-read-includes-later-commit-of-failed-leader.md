# A past read includes a later commit of a meta leader that failed

- **Found by:** The developer of the fixes to continuous backups (a model), as what they leave.
- **Symptom:** A leader proposed a commit, got no replies, and was killed. A read at a time between the two had the row, which a query after that time had not
  seen.
- **Cause:** The time at which a commit became visible is replicated with the leader's next entry. Without that, the time of the proposal stands.
- **Open:** [The fix for a leader that keeps running](past-read-included-a-later-commit.md) leaves this case. Making each snapshot wait for the entries in
  flight was rejected, since it adds a replication to every read.
- **Left to try:** Refuse the times between the proposal of an undated entry and the successor's first entry.
- **Test:** `past_read_includes_later_commit_of_failed_leader.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
