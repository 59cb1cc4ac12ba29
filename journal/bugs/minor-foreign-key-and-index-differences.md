# Rare foreign keys and index predicates differed from PostgreSQL

- **Found by:** An independent tester of writes (a model).
- **Symptom:** A deferred check failed for a deleted child if an older NOT VALID row had its key. A numeric child did not find its
  real parent. Keys between unconvertible numbers, and `enum_last` in an index, were accepted.
- **Cause:** The check looked for any child with the key, and compared in double precision. The definitions were not checked.
- **Fix:** Under a deferrable NOT VALID constraint the queue records which rows the transaction wrote. A child of a real is
  rounded to one. CREATE TABLE refuses the types with 42804, and an index the functions with 42P17.
- **Test:** `sql/mutation/testdata/foreign_key_actions.sql`.
- **Cost:** About 150 bytes for each row that is written under such a constraint. A dump with such an index needs that statement
  removed. After an update of a primary key, the check is as strict as before.
- **Rejected:** Refusing the types in ALTER TABLE too would make the dumps of existing tables with such a key fail to restore.
