# The recovery of a group loses the old rows of a rewritten table

- **Found by:** An independent tester of recovery (a model).
- **Symptom:** A table was rewritten while the survivor was down. After `admin recover --confirm`, 0 of the 1,000 rows that the survivor had remained.
- **Cause:** Meta keeps only the new primary index, whose rows only the lost replicas had.
- **Open:** [The report names the table](group-recovery-empties-rewritten-table.md). The old index cannot be kept, since meta has neither its descriptor nor the
  `USING` expression.
- **Left to try:** Keep the replaced descriptor in meta until every replica has the new rows, and recover the old index as a separate table.
- **Test:** `group_recovery_empties_rewritten_table.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
