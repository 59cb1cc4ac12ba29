# A recovery of meta did not name the index that kept it from finishing

- **Found by:** An independent tester of the operator's tools (a model). Release 0.4 has it too.
- **Symptom:** Meta lost a `DROP INDEX`, and a later row was too long for that index. Every `admin recover --confirm` failed with "store 1: index row size 6408 exceeds maximum 4096 for index """, and the table stayed closed.
- **Cause:** A store cannot compute the digest of such an index, and does not know its name.
- **Fix:** If the digests fail, the command derives the entries itself, and names each index that a row does not fit. Dropping it is permitted during a recovery.
- **Rejected:** Dropping it automatically: it can back a constraint that foreign keys of other tables need.
- **Test:** `TestRecoveryNamesTheIndexesThatRowsAfterALostDropDoNotFit`.
- **Cost:** One more scan of a table whose digests have failed. The operator drops the index and repeats the command.
