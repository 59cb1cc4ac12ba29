# The source accepts nextval after the cutover

- **Found by:** The developer of the fixes to migration (a model), as what they leave.
- **Symptom:** After `migrate cutover`, `nextval` gave the same value in both databases.
- **Cause:** A sequence can have no [trigger](source-accepts-writes-after-cutover.md). An `INSERT` is refused before it takes a value.
- **Fix, in part:** `cutover` exhausts each sequence that no column uses, by an increment beyond its bounds. An event trigger restores them when the schema of the
  triggers is dropped. `check` refuses a source in that state, whose increments it would copy.
- **Open:** The sequence of a column must keep working for the writers that are admitted: the subscription, corrections, and an event trigger that logs into a table with a
  serial column, without which every schema change would fail. Its values can enter no migrated table of the source. Only a superuser can create the event trigger.
- **Left to try:** `REVOKE` from the other roles, which does not stop a superuser. A procedure that restores the sequences without an event trigger.
- **Test:** `TestSourceRefusesNextvalAfterCutover`, and for the rest `source_accepts_nextval_after_cutover.py` in testing/knownbugs, an expected failure.
- **Cost:** One more read of the catalog in the pause. A subscription whose trigger calls such a sequence stops.
