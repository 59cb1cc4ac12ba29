# The owner of the source's database could replace the code of the fence

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** After a cutover without `SUPERUSER`, the database's owner replaced the triggers' function. Another role's insert then succeeded, and granted that owner a table that it could not read.
  After `ALTER DATABASE ... OWNER TO`, the printed `CALL` got 42501, and the source stayed read-only.
- **Cause:** [A fix](drop-of-migration-role-leaves-sequences-fenced.md) gave the fence to `pg_database_owner`. That owner can otherwise only change the default `search_path`, which a role can override.
- **Fix:** That part is undone. The fence belongs to the role of the migration.
- **Test:** `TestFenceIsIndependentOfDatabaseOwner`, seen to fail without the fix. It replaces `TestFenceOutlastsDropOfOrdinaryRole`, which tested the transfer.
- **Cost:** The open part of that bug also applies to a member of the database's owner.
