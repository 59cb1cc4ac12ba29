# Subcommands of one ALTER TABLE saw each other's results

- **Found by:** an independent tester of transactions (a model).
- **How it showed:** A second `USING` read the converted value of the first, and stored 100000 instead of 1000. `ADD CONSTRAINT k ..., DROP CONSTRAINT IF EXISTS k` left no constraint.
- **Cause:** Subcommands ran in textual order, with one rewrite each.
- **Fix:** They run in PostgreSQL's passes (`ddl/alter_passes.go`). All conversions are bound to the original table, and share one rewrite.
- **Test:** `ddl/testdata/subcommands.sql`, which is compared with PostgreSQL. A random comparison of 400 sequences of such statements, by hand, also showed that `ADD UNIQUE` accepted the name of a CHECK, which is fixed. It showed no other difference, except that PostgreSQL forgets a redundant cast in a constraint and then refuses some changes of type.
- **Cost:** As in PostgreSQL, a statement can no longer drop, or change the type of, a column that it adds.
