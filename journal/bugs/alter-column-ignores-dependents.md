# ALTER COLUMN ignored constraints and indexes

- **Found by:** an independent tester of transactions (a model).
- **How it showed:** A change of collation kept a row that violated a valid CHECK. `varchar(3)[]` to `text[]` under a partial index ended the connection. Dropping the last column of an enum that a CHECK names made the table unwritable.
- **Cause:** A change of type without a rewrite neither checked rows nor bound index expressions again. A table's expressions take the definition of an enum from its columns.
- **Fix:** Constraints and indexes on the column are always bound again. Rows are checked if the kind or the collation changes, and rewritten if an index expression does. Removing the last column of a named enum gets 0A000, and `DROP TYPE ... CASCADE` drops what names it.
- **Test:** `testTypeChangeWithDependents`, `testLastColumnOfEnum`, `ddl/testdata/subcommands.sql` and `stored_literals.sql`.
- **Cost:** `integer` to `bigint` or `varchar` to `text` under a CHECK now reads the table, while its writers wait. PostgreSQL allows the refused `DROP COLUMN`.
- **Rejected:** Keeping the enum in the dropped column: the table's dump would not load, since `CREATE TABLE` has the same rule.
