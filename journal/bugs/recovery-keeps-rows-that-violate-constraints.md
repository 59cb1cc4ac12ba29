# A recovery kept rows that violate their table's definition

- **Found by:** An independent tester of recovery (a model).
- **Symptom:** After meta had lost a migration, a table had rows beyond a valid `CHECK`, a length limit and the range of `integer`. Its dump could not
  be restored.
- **Cause:** `conformRows` tested only `NOT NULL` and enum labels, and ran only after meta's loss. A lagging group can also bring back rows from
  before a constraint that meta has kept.
- **Fix:** Every unverified table is read. Values are narrowed to their types, also in arrays, and a `CHECK` that fails becomes `NOT VALID`.
- **Rejected:** Widening the column would keep the values, but views, foreign keys and index expressions are bound to its type.
- **Test:** `TestRecoveryKeepsRowsThatFollowLostSchemaChanges` and `TestRecoveryOfAGroupRelaxesConstraintsThatItsOlderRowsViolate`.
- **Cost:** The recovery of a group reads the affected tables through the command's machine too.
