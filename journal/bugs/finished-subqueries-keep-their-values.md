# Finished subqueries kept their values without a reservation

- **Found by:** An independent tester of the core (a model).
- **Symptom:** One query of 100 `UNION ALL` branches or scalar subqueries, each the length of a `string_agg` of 5 MB, took a gateway of 256 MiB to over 750 MiB.
- **Cause:** A finished operator released its reservation, but the slots of the shared row, and the rows that operators had saved, still referred to its last values.
- **Fix:** The end of a pipeline, of a nested group or of an aggregate's input clears the slots that it has written, and drops the copies of wide keys. A projection, and a branch of a union, also release their reservations there.
  Clearing on every close was rejected: tasks share their slots, and one can be abandoned while another's row is in use.
- **Test:** `TestFinishedSubqueriesKeepNoValues`. The tester's queries now peak at 155 MiB or less.
- **Cost:** A subquery clears its slots after each outer row (not timed).
