# A demoted superuser turned foreign keys off

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** After `ALTER ROLE ... NOSUPERUSER`, an open session could still set `session_replication_role = replica` and commit an
  orphan.
- **Cause:** The setting's parser tested `is_superuser`, which dates from the login or the previous `SET`.
- **Fix:** `SET` and `set_config` check the current role in the transaction's catalog, and a startup parameter the role that logs in.
- **Test:** `TestOnlySuperusersTurnForeignKeysOff`.
- **Cost:** Setting `replica` takes a snapshot, except for the role `ordex`.
