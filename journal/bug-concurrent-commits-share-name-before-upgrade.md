# Concurrent commits share name before upgrade

- **Found by:** A developer (a model).
- **Symptom:** until `admin upgrade`, two commits within the same instant can give an enum or a column's sequence the name of another relation. Meta of version 2 cannot compare these names. Queries, backups and dumps work; PostgreSQL refuses a dump with such an enum.
- **Open:** No fix was tried.
- **Test:** `concurrent_commits_share_name_before_upgrade.py` in testing/knownbugs, an expected failure.
