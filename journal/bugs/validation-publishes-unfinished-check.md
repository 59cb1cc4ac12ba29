# VALIDATE CONSTRAINT published another session's unfinished CHECK

- **Found by:** An independent tester of the core (a model). Release 0.4 has it too.
- **Symptom:** `ADD CONSTRAINT ... CHECK` gave 42710 and yet left its constraint, if another session validated that name during its scan.
- **Cause:** A pending constraint is stored as `NOT VALID`, so `VALIDATE CONSTRAINT` accepted it. The adding statement was retried, and met its own constraint.
- **Fix:** `VALIDATE CONSTRAINT` gives 42704 for it, as `RENAME CONSTRAINT` does.
- **Test:** `TestUnfinishedCheckCannotBeValidated`.
- **Cost:** None.
