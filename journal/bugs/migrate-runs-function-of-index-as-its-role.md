# Migrate runs the function of an index as its own role

- **Found by:** An independent tester of recent fixes (a model). Release 0.4 has it too.
- **Symptom:** An ordinary role owned a migrated table, with an index whose predicate called its immutable function. `start` and `verify` ran that function as the superuser.
- **Cause:** PostgreSQL's planner evaluates such a call in each query of the table, as the role of that query.
- **Open.** Left to try: Reading with `COPY` of the table itself, which is not planned. `SET ROLE` would not suffice, since the function can reset it. No fix was attempted.
- **Test:** `migrate_runs_function_of_index_as_its_role.py` in testing/knownbugs, an expected failure.
- **Cost:** The owner of a migrated table can get the privileges of the role of `migrate` in the source.
