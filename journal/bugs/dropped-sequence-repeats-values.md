# A dropped sequence started again at 1

- **Found by** an independent tester of transactions (a model).
- **Symptom.** A REPEATABLE READ transaction committed one value twice, beside `DROP SEQUENCE`.
- **Cause.** Meta deleted the counter, and the next reservation created it again.
- **Fix.** `nextval` gives 40001 if the newest catalog lacks the sequence, and looks again when it gets a counter's first value. From cluster version 3 meta also retires the counter, and deletes it only when the GC watermark has passed the drop.
- **Test.** `TestSequencesGiveNoValueTwice`, `TestCounters`.
- **Cost.** A new field in catalog changes and in meta's checkpoint.
