# nextval repeated values after setval

- **Found by** an independent tester of transactions (a model).
- **Symptom.** A transaction that began before `setval` or `RESTART` got values that other sessions had got under the new definition.
- **Cause.** Each transaction mapped the shared counter with the definition in its own catalog. A `setval` after another change of the table was also rolled back with it.
- **Fix.** `nextval` uses the newest committed definition. The gateway's catalog must be no older than the statement, nor than 100 ms, and is read again after each reservation of several values. A `setval` that waits for the commit is applied after a rollback too. A new counter for each `setval` was not used: it needs a compare-and-set, which fails beside `nextval`, and leaves reserved blocks valid. `RESTART` in an open transaction still takes effect at the commit, and sets the sequence back if others have passed its value by then.
- **Test.** `TestSequencesGiveNoValueTwice`, `TestSetvalOutlastsRollbackOfTableChange`.
- **Cost.** One more read from meta in each later statement of a REPEATABLE READ transaction that takes a value, and with each block.

Seconds in three alternating runs on a shared machine. The old build is 1c79932, so other commits differ too.

| | Old | New |
| --- | --- | --- |
| 2 million `nextval` in one statement | 3.00, 4.23, 3.87 | 4.39, 4.61, 4.38 |
| 2,000 inserts with a serial column in one REPEATABLE READ transaction | 5.19, 5.48, 5.97 | 6.56, 6.36, 6.65 |

Four sessions on two gateways took 71,322 values, none twice, beside 240 forward `setval`, `RESTART` and `INCREMENT` changes.
