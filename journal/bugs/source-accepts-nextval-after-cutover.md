# The source accepts nextval after the cutover

- **Found by:** The developer of the fixes to migration (a model), as what they leave.
- **Symptom:** After `migrate cutover`, `nextval` gave the same value in both databases.
- **Cause:** A sequence can have no [trigger](source-accepts-writes-after-cutover.md). An `INSERT` is refused before it takes a value.
- **Open:** Two fixes were designed, and not built. `REVOKE` does not stop a superuser. A `MAXVALUE` at the last value stops everyone, also an event trigger that logs into a
  table with a serial column, and so the `ALTER SEQUENCE` that would undo it. `DROP SCHEMA` undoes neither.
- **Left to try:** `MAXVALUE` for the sequences that no default uses, with a procedure that undoes it.
- **Test:** `source_accepts_nextval_after_cutover.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
