# nextval repeated values around an import

- **Found by** an independent tester of backups (a model).
- **Symptom.** Sessions got values of a serial column's sequence again after an import into its table.
- **Cause.** The import read the counter before it validated foreign keys, and then deleted it unchecked. A standalone sequence whose counter had passed the imported values kept its reserved blocks.
- **Fix.** One function advances every kind of sequence, after the validation. It discards the reserved blocks, and replaces the counter by a compare-and-set only if that has not passed the imported values. It now also covers descending sequences, those of other tables' columns, and a cast `nextval`.
- **Test.** `TestSequencesGiveNoValueTwice`, `TestImportAdvancesDescendingAndSharedSequences`.
- **Cost.** Parts record column minimums, in a field that older gateways ignore.
