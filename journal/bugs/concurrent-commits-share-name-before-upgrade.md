# Concurrent commits share name before upgrade

- **Found by:** A developer (a model).
- **Symptom:** until `admin upgrade`, two commits within the same instant can give an enum or a column's sequence the name of another relation. Meta of version 2 cannot compare these names. Queries, backups and dumps work; PostgreSQL refuses a dump with such an enum.
- **Failed attempt:** In 2581094 the leader of meta checked the commit, and logged an ordinary abort ahead of it. The script passed, but the gateway had to send new fields, and the log to store them, at cluster version 2. New messages wait for version 3, so it was reverted.
- **Open** until `admin upgrade`, which ends the bug. **Cost:** None.
- **Test:** `concurrent_commits_share_name_before_upgrade.py` in testing/knownbugs, an expected failure.
