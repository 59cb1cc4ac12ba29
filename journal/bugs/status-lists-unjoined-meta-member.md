# The status lists a meta member that has not joined as a follower

- **Found by:** An independent tester of the fixes to recovery (a model).
- **Symptom:** Four members form an epoch, and the fifth starts just afterwards. `admin status` lists all five as leader or follower.
  If two others fail at once, meta has no leader until one of those returns. Nothing is lost. With 3 s in between, meta continues.
- **Cause:** The new epoch keeps the absent member as a voter, and `listMembers` asks only whether a voter counts as reachable, not whether it has joined the epoch.
- **Left to try:** List a voter as `joining` until it has acknowledged an entry of the leader's term.
- **Test:** `status_lists_unjoined_meta_member.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
