# A continuous backup never resumed after a recovery of meta

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** `admin recover` continued from a member of meta that was a few seconds behind, and the gateway had restarted. No later commit was archived, the gateway logged
  that another cluster had taken over the location, and a repeated start failed with 58000. Release 0.4 does the same.
- **Cause:** The slot's progress had returned with meta's state, and a new archiver accepts only one log file after it.
- **Fix:** Meta records the newest timestamp that the stores had seen, and the time of their survey. The archiver skips the later files, and starts a new chain, if they are of
  its stream, have no change after that timestamp, end before that time and get no successor for 3 s, and the location has not been released or taken.
- **Rejected:** Skipping all files of the stream after any recovery. A recovered copy of a cluster has the same IDs, and would take the archive of a paused original.
  Comparing only the log's last timestamp would refuse after a commit of the garbage collector, of which stores learn up to a second later.
- **Failed attempt:** With only the survey's timestamp, 3 of 4 archives stayed stopped after a crash of all processes under load. A restarted replica applies its log after
  the survey, so each group now reports its newest version when it reopens.
- **Test:** `TestArchiveResumesAfterMetaHasLostItsProgress`, `TestReopenedGroupsRaiseTheSurveyOnlyWithinTheLostHistory`,
  `TestRecoveredCopyLeavesTheArchiveToItsOriginal` and `TestHasChangesAfterIgnoresOnlyEmptyCommits`.
- **Cost:** New fields in the messages of meta and the stores, which 0.4 ignores, and a wait of 3 s. If the archive has a change that no store has seen, such as a [schema change](archive-stops-after-unseen-schema-change.md) in meta's last
  second, the cluster looks like a copy, and still needs `backup stop` and a new start. A recovered copy takes the archive of an original that has archived no change since the copy, and has been silent since before the recovery.
