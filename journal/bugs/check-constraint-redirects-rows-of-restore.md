# A CHECK redirected the rows of a restore

- **Found by:** an independent tester of the catalog fixes (a model).
- **How it showed:** A role's `CHECK (set_config('search_path', ...))` made a superuser's restore load another table's rows into that role's table. With `set_config('role', ...)` under psql, the role owned later tables.
- **Cause:** COPY evaluates each CHECK in the loading session.
- **Fix:** A dump adds a CHECK that calls a function with side effects (`set_config`, signals, advisory locks, `pg_sleep`) after the rows, as `NOT VALID`, so no load evaluates it. Defaults and views are not evaluated by a load, and index expressions are immutable. Also, the names of PostgreSQL 18's system relations that Ordex lacks now hide the relations of the search path.
- **Test:** `TestConstraintCannotChangeSessionOfRestore`, `testMissingSystemRelationIsNotShadowed`.
- **Cost:** Such a constraint is restored with `convalidated` false, and is absent from `ordex_tables.definition`. A user's relation called `pg_stat_database` needs its schema. Existing dump files are not protected.
- **Rejected:** Qualified names, or a reset after each COPY: neither stops a change of role within the COPY, or a signal. Refusing such a CHECK would leave the existing ones.
