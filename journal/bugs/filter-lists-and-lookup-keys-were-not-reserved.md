# Long filter lists and lookup keys took gateways past their memory limit

- **Found by:** An independent tester of queries (a model).
- **Symptom:** Three scans with `<> ALL` of 100,000 values took a gateway of 256 MiB to over 780. Eight lookups of 30,000 IDs under one long URL took one of 128 MiB to several times that before they were refused.
- **Cause:** Each batch and each request copies the filter, but only four copies were reserved. The keys of one row were counted once they existed, up to 64 MiB.
- **Fix:** Each batch reserves its copies among the statement's computed values, and read-ahead stops when those of a lookup reach a quarter of the budget. Keys are reserved as they grow, and refused at the budget. Positions are reserved before they are built.
- **Test:** `TestCopiesOfLongProgramsAreReserved` and `TestKeysAreReservedBeforeTheyAreBuilt`.
- **Cost:** A scan whose filter has megabytes of values reads one batch at a time.
