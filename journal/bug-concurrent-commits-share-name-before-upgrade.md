# Concurrent commits share name before upgrade

- **Found by:** A developer (a model).
- **Symptom:** until `admin upgrade`, two commits within the same instant can give an enum or a column's sequence the name of another relation. Meta of version 2 cannot compare these names. Queries, backups and dumps work; PostgreSQL refuses a dump with such an enum.
- **Cause:** Members of d01c3c0 would ignore `added_names`, so the state machine may not refuse a commit for them.
- **Fix:** Meta's leader compares the names with the catalog and with its unapplied proposals, and logs an ordinary abort ahead of the later commit (`meta/commit_checks.go`).
- **Test:** `TestConcurrentCommitsAtVersion2ShareNoName`.
- **Cost:** A field that older nodes ignore. The later commit gets 40001 even if the earlier proposal is then refused.
- **Remains:** The check needs the leader and both gateways to run the new build.
