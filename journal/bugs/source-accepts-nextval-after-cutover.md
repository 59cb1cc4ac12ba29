# The source accepts nextval after the cutover

- **Found by:** The developer of the fixes to migration (a model), as what they leave.
- **Symptom:** After `migrate cutover`, `nextval` gave the same value in both databases.
- **Cause:** A sequence can have no [trigger](source-accepts-writes-after-cutover.md). An `INSERT` is refused before it takes a value.
- **Fix, in part:** `cutover` exhausts a sequence by an increment beyond its bounds. One that a column or an event trigger may use must keep working for the writers that
  are admitted, so it continues at the far end of its type, outside the range of Ordex. An event trigger restores them when the schema of the triggers is dropped, with
  the values that a `failback` has recorded. `check` refuses a source in that state, whose options it would copy.
- **Open:** Only a superuser can create the event trigger. Without it, the printed `DROP SCHEMA` would leave the source with broken sequences.
- **Left to try:** A procedure that restores the sequences and then drops the schema.
- **Test:** `TestSourceRefusesNextvalAfterCutover`, `TestColumnSequencesOfSourceRepeatNoValueOfTarget`, `TestFailedFailbackKeepsSequencesOfSourceFenced`, and for the rest
  `source_accepts_nextval_after_cutover.py` in testing/knownbugs, an expected failure.
- **Cost:** Eight or nine statements for each sequence in the pause. A subscription whose trigger calls an exhausted sequence stops. A moved `smallint` sequence returns to its
  range after 32,769 calls.
