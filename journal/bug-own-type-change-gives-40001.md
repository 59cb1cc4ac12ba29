# Own type change gives 40001

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** with no other session, a transaction that prepares a statement, changes the type of its parameter's column and executes it again always gets 40001.
- Cause: session/prepared.go:199 now takes any change of the committed catalog's version for a concurrent one. The transaction's own DDL evidently advances it too (probably by its nameless staging entry; not traced). Also after `ALTER ... TYPE bigint` or `text`, after `DROP TABLE; CREATE TABLE`, and with Parse and Describe in place of PREPARE. PostgreSQL accepts all of them.
- **Open:** No fix was tried.
- **Test:** `own_type_change_gives_40001.py` in testing/knownbugs, an expected failure.
