# A standby granted exclusive table locks

- **Found by:** An independent tester of backups and standbys (a model).
- **Symptom:** `LOCK TABLE` succeeded on a standby in every mode, although the replay takes no locks and so changed the locked table.
- **Cause:** The statement did not ask whether the cluster is a standby.
- **Fix:** Modes above `ROW EXCLUSIVE` fail with 25006, as in PostgreSQL.
- **Test:** `TestStandbyFollowsItsPrimaryAndIsPromoted`.
- **Cost:** None.
