# A deadlock was missed behind 64 holders

- **Found by:** An independent tester of writes (a model).
- **Symptom:** A cycle through the 70th holder of a shared row lock lasted until earlier holders ended.
- **Cause:** A refusal named only the first 64 holders.
- **Fix:** It names 1,024. Beyond that, each repetition of the request starts at another holder.
- **Test:** `TestLockWaits` in `sql/transaction`: "a deadlock is found among many holders". `TestRepeatedRefusalsNameEveryHolder` in `store/intents` covers the rotation.
- **Cost:** Larger refusals.
- **Rejected:** Without a bound, meta's queue would take quadratic time in the number of holders.
