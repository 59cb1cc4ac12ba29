# nextval repeated values after setval

- **Found by** an independent tester of transactions (a model).
- **Symptom.** A transaction that began before `setval` or `RESTART` got values that other sessions had got under the new definition.
- **Cause.** Each transaction mapped the shared counter with the definition in its own catalog. A `setval` after another change of the table was also rolled back with it.
- **Fix.** `nextval` uses the newest committed definition. The gateway's catalog must be no older than the statement, nor than 100 ms, and is read again after each reservation of several values. A `setval` that waits for the commit is applied after a rollback too. A new counter for each `setval` was not used: it needs a compare-and-set, which fails beside `nextval`, and leaves reserved blocks valid. `RESTART` in an open transaction still takes effect at the commit, and sets the sequence back if others have passed its value by then.
- **Test.** `TestSequencesGiveNoValueTwice`, `TestSetvalOutlastsRollbackOfTableChange`.
- **Cost.** One more read from meta in each later statement of a REPEATABLE READ transaction that takes a value, and with each block.
