# Meta members of d01c3c0 started after `admin upgrade`

- **Found by:** An independent tester (a model), as a lead.
- **Symptom:** Right after the upgrade, old binaries of all five members became ready and replayed commands of version 3 by their own rules.
- **Cause:** They compare the cluster version only with their checkpoint, which comes later than the command.
- **Fix:** The command has a number that they do not know, so they exit before they apply it or anything after it. Stores need no change: they open no log before meta has registered them.
- **Test:** `TestOldMetaMemberExitsRightAfterUpgrade`.
- **Cost:** One new log command. An old member that has not learned of the command's commit keeps running without a leader.
- **Rejected:** A checkpoint right after the command would miss a member that is killed in between.
