# One fault run ended a store after `flip_bit`

- **Found by** an independent tester of d01c3c0 (a model), with seed 586066174 of `ordex chaos`.
- **Symptom.** A store exited after one flipped bit, instead of repairing the file. The seed passed when it was run again.
- **Attempts to reproduce it.** Five runs of that seed on d01c3c0 and five on dd34a87 passed. A seed does not fix the scheduling, and so not the file that the bit hits.
- **Cause.** Not established. The symptom is that of [a damaged index block](damaged-delta-table-stops-store.md), which is fixed.
- **Test.** The fault `damage_delta` of `ordex chaos` damages every part of a delta file, and does not depend on where a random bit falls.
- **Cost.** None beyond that fix.
