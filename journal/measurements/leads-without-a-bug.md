# Leads that showed no bug

Testers (models) suspected these from reading, or saw them once. Each was tried once on `81c2f02d` with `ordex local`, unless it says otherwise.
A lead that was confirmed has a file in [bugs](../bugs).

| Lead | What was tried | Result |
| --- | --- | --- |
| `backup stop` in a copy of a cluster ends the original's archive | Copied all directories of a stopped cluster. The original archived four more commits and stopped. The copy wrote rows and ran `backup stop`, with and without a `backup --continuous` before it. The original then resumed. | The copy's commands failed. The restore had the original's rows and none of the copy's. |
| A copy continues the original's archive | The same, but the original wrote no log file before the copy started | The copy continues the archive, since it cannot be told from the original on other machines. The original warns in `admin status`, and its `backup stop` fails. Not tried: both on separate networks, started within one second. |
| A slot shows a later value of an escrow update | One transaction updated a row, removed its table from the publication, and updated it again | The slot showed the first value. |
| A second cursor of 30 branches does not finish on a gateway of 128 MiB | Three open cursors over 60,000 rows of 300 bytes, in one and in three sessions, with and without `ORDER BY` | Each returned every row once. |
| `admin erase` misses saved cache keys and temporary files | Read only | An erasure ends with `DeleteSavedKeys`, and a temporary file is unlinked when it is created. |
| `receiver.handleInput` overwrites the error of `dispatchFrames` | Read only | With an error, `dispatchFrames` returns no remaining bytes, so the error is returned. |
| Ordex accepts statements that PostgreSQL 18 refuses | Compared both | It accepts `VALIDATE CONSTRAINT` of a key, `'null'::jsonb - text[]`, `to_regclass('name.')`, and a narrower type for an identity whose `RESTART` value exceeds it, whose next value then gives 2200H. None stores a wrong value, so they stay accepted. |
| `(nextval('s'), 1) IN ((0, 1), (9, 1))` calls the function for each item | Compared results and call counts of 38 forms with PostgreSQL 18 on `dae458d0`: `IN`, `BETWEEN`, `CASE`, `NULLIF` and row comparisons | PostgreSQL does the same. All results agree. Only two counts differ: it calls the left side of `> ALL (SELECT ...)` for each row of the subquery, and skips the call in `(nextval('s'), 1) IS NULL`. |
| A `FOR UPDATE` of 6,000 rows waits over 25 s among random locks | Ten sessions took row, escrow and advisory locks in random order, for 110 s a run | Both runs on `3c7e0ddc` had a wait of 25 s, and none of six on `dae458d0`, whose longest sampled wait was 5 s. A pause of updates can still delay a deadlock by the 1 to 8 s that the manual states. |
| `ALTER PUBLICATION ... TABLES IN SCHEMA` gets 40001 beside unrelated schema changes | Ran it for 4 s beside each of four kinds of change on `dae458d0` | Only a block fails, and only beside `CREATE` and `DROP TABLE`: 134 of 551. That is the cost of [a fix](../bugs/publication-misses-write-to-concurrently-created-table.md). The manual allows 40001 after a schema change, and now names this case. |
