# Functions of char(n), and some errors, differed from PostgreSQL

- **Found by:** An independent tester of clients (a model).
- **Symptom:** `string_agg(DISTINCT code, ',' ORDER BY code)` of a `char(n)` column gave 42P10, as did a subquery in both places. `concat_ws` kept the padding of its separator. The details of 23505 and 23503 cut values and quoted the wrong names. `xmax` of a table gave 42703, a percentile of arrays 42883, and `interval '1 2 hours'` and `'P0001-02-03T04:05:06'` 22007.
- **Cause:** The key was compared with an argument that was already cast to text, and a subquery was bound twice. The separator was not cast.
- **Fix:** The key gets the same cast, a repeated subquery is bound once, and the separator is cast to text. The details and the two intervals follow PostgreSQL. System columns and percentiles of arrays give 0A000. `pg_constraint` has `contypid`.
- **Test:** `mutation/testdata/char_arguments.sql`, `session/testdata/interval_formats.sql`, `TestWrites` and `testUnsupportedConstructs`.
- **Cost:** None.
- **Remains:** `rare_statements_fail_with_other_codes.py`. Missing functions give 42883, as documented.
