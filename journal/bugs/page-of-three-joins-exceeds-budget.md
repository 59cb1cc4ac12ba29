# A page with competing plans exceeded a small budget

- **Found by:** An independent tester of clients (a model).
- **Symptom:** A page over three narrow tables got 53200 at most budgets from 192 to 512 kB.
- **Cause:** Each stage kept its share of the budget until the query ended, even if its plan had lost.
- **Fix:** A stage that would otherwise fail takes what the others do not use. The page then passed at every budget from 192 kB to 1 MB.
- **Test:** `TestStageThatWouldFailTakesTheUnusedShares` and `TestStoppedPlansGiveUpTheirMemory` in `exec`.
- **Cost:** None.
