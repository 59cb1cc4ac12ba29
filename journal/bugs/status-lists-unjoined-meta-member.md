# The status listed a meta member that had not joined as a follower

- **Found by:** An independent tester of the fixes to recovery (a model).
- **Symptom:** Four members formed an epoch, and the fifth started just afterwards. `admin status` listed all five as leader or follower.
  If two others failed at once, meta had no leader until one of those returned. Nothing was lost.
- **Cause:** A new leader counts every voter as reachable, also the one for the absent member. And while that voter is being replaced there are six, of which a quorum needs four.
- **Fix:** A voter is `joining` until it has the entries of earlier terms, and its earlier incarnation has been removed.
- **Test:** `TestMemberIsAFollowerOnlyOnceItHasJoined`, which was seen to fail without the fix.
- **Cost:** The followers are `joining` for up to 0.1 s after an election, and while they receive a snapshot.
