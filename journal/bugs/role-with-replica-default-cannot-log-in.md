# A role with a replica default could not log in

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** After a superuser's `ALTER ROLE ... SET session_replication_role = replica`, the role's logins gave 42501. `ALTER DATABASE`
  locked out every ordinary role. A role could also store the default for itself.
- **Cause:** The setting's parser tested the role that logs in, and nothing tested the role that stored the default.
- **Fix:** `ALTER ROLE` needs a superuser for this value, and records that in the role (`IsReplicaAuthorized`). Without the record, an
  ordinary role's default is left out of logins and dumps, since that role may have stored it in release 0.4.
- **Test:** `TestOnlySuperusersTurnForeignKeysOff`, `TestUnauthorizedReplicaDefaultHasNoEffect`.
- **Cost:** An optional field of a role's descriptor. Release 0.4 ignores or drops it, which leaves foreign keys on.
