# A background merge restored a bound that erasure had replaced

- **Found by** an independent tester of the storage fixes (a model).
- **Symptom.** Now and then a whole deleted key was in a store's delta after a successful `admin erase`.
- **Cause.** A merge took its start and end from a plan that predated the erasure, and stored them as bounds of extents again.
- **Fix.** Under the lock that the erasure of bounds also takes, a merge is cancelled unless its start and end are still bounds.
- **Test.** `TestMergeThatWasPlannedBeforeAnErasureRestoresNoBound` in `store/merger`.
- **Cost.** The merger builds a new plan after such a cancellation.
