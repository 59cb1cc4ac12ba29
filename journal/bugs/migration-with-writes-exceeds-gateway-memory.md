# A migration that wrote after each change kept every version of the table

- **Found by:** An independent tester of transactions and memory (a model). Release 0.4 has it too.
- **Symptom:** 1,500 pairs of `ALTER TABLE` and `UPDATE` on 500 columns took a gateway with a limit of 128 MiB to 352 MiB.
- **Cause:** The transaction kept each descriptor that a statement had used, to explain errors about its keys.
- **Fix:** A version replaces the last one, unless that is the first or has an index that the new one lacks. The gateway then took 24 MiB.
- **Test:** `TestWriteSetKeepsOnlyTheVersionsThatItNeeds` in `sql/transaction`.
- **Cost:** Each such write copies the list of the written tables.
- **Limit:** A migration that drops or replaces an index at each step still keeps those versions.
