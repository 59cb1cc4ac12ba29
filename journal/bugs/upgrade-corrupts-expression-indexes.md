# An upgrade corrupted indexes on `power` and on case mappings

- **Found by** an independent tester of fixes to the tools (a model), before a release had the bug.
- **How it showed:** a unique index on `power(factor, 7)` that d01c3c0 had built accepted duplicates and returned deleted rows.
- **Cause:** e0f1864 changed the last digits of `power`, and the results of `lower`, `upper`, `initcap`, `ILIKE` and regular expressions for rare characters. Indexes store these results, and old and new processes compute them side by side.
- **Fix:** those changes are undone. A switch at `admin upgrade` would not help, since the old keys stay. An index on `AT TIME ZONE` was only as right as its hosts' rules, so it keeps its upgrade step.
- **Test:** `TestStoredExpressionsKeepTheirResults`.
- **Cost:** the differences from PostgreSQL in [`power`](minor-values-differ-from-postgres.md) and in Unicode rules came back, until each definition got [its own rules](go-unicode-rules-differ-from-postgres.md).
