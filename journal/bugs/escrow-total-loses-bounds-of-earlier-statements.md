# An escrow total lost the bounds of earlier statements

- **Found by:** An independent tester of transactions (a model), by reading. It was confirmed in the admission rule, and not on a cluster.
- **Symptom:** A transaction took 4 of 5 `WHERE quantity >= 4`, and returned 3. If only its total was known, another could take 2 and commit first.
- **Cause:** The total kept the bounds of the last statement. The leader's reservations have the earlier ones, but a crash can leave only the prepared total.
- **Fix:** The total also has the earlier bounds, shifted by the later delta.
- **Test:** `TestCombineKeepsTheBoundsOfEarlierStatements` in `data/escrow`.
- **Cost:** None.
