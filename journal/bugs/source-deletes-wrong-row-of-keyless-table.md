# The source deletes the wrong row of a table without a key

- **Found by:** An independent tester of migration (a model).
- **Symptom:** Deleting 1.00 in Ordex deleted 1.0 in the source, and `migrate failback` failed.
- **Cause:** PostgreSQL's subscriber takes the first row that is equal by its own operators.
- **Fix:** If the two tables are equal by the source's operators, `failback` stages the rows of Ordex in the source, and replaces those whose text differs. That
  runs as the table's owner in a security-restricted operation, since triggers and constraints are the owner's code.
- **Rejected:** Copying every differing table would delete rows that only the source has. The subscriber's choice of a row cannot be changed, so the source
  has the other spelling until the failback.
- **Test:** `TestFailbackCorrectsTablesWithoutKey`, and `TestFailbackRefusesSourceThatDiffers` for the differences that must stay.
- **Cost:** A differing table without a key is copied once, and compared twice.
