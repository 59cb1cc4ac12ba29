# Old copies of meta marked the latest member as outdated

- **Found by:** An independent tester of the fixes to meta (a model), as what [a fix](old-meta-copies-run-unchecked-before-stores.md) left.
- **Symptom:** Four old copies formed the same epoch as the latest directories, and a store answered just after an election. The fifth member, on its latest directory, then counted as an old copy,
  and `admin recover` offered to continue from timestamp 12 instead of 64.
- **Cause:** A new leader counts the voter of an absent member as responsive. It spared the process at that address only if its log ended in an earlier epoch.
- **Fix:** It also spares a process with other entries whose Raft ID is not in its configuration.
- **Test:** `TestMarkOutdatedOmitsALatestMemberOfTheSameEpoch`, which was seen to fail without the fix.
- **Cost:** An old copy with an uncommitted entry that has just restarted is not marked, like one that is down.
