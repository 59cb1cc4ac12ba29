# The buffers of several windows were reserved only once

- **Found by:** An independent tester of queries (a model), from reading.
- **Symptom:** Five open window scans reserved the memory of one.
- **Cause:** A scan reserved its decoded rows and accumulators as a temporary allocation, which later reservations do not add to. Each stage and each task of a query can have one open.
- **Fix:** A scan retains them until its partition ends.
- **Test:** `TestBuffersOfOpenScansAddUp`.
- **Cost:** None.
