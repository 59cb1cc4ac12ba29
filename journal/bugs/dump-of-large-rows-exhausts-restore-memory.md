# The batches of a restore took each other's memory

- **Found by:** an independent tester of privileges and dumps (a model).
- **Symptom:** A dump with rows of 3 MB failed to restore with 53000 on a gateway of 256 MiB.
- **Cause:** Since cb36071, each of eight connections held a part of the pool and requested more. A failed batch was repeated beside the others.
- **Fix:** A batch that gets 53000 is repeated alone.
- **Test:** `TestLargeRowsAreRestoredOnSmallGateway`.
- **Cost:** The other batches wait meanwhile. The tester's script, with 32 rows, took 20 s in all (one run, on a shared machine).
