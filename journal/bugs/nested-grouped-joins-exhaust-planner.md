# Nested grouped joins exhausted the planner

- **Found by:** an independent tester (a model).
- **How it showed:** The memory to plan a chain of WITH queries, each a join with GROUP BY or LIMIT, doubled with each level, without a reservation.
- **Cause:** Only the binder's estimate was reserved, and the search keeps a plan for each use of each query.
- **Fix:** The search reserves 8 KiB for each unit of effort beyond the thorough phase. With a limit of 256 MiB, the two chains of 20 levels get 53000 at a peak of 88 and 111 MiB (one run).
- **Test:** `TestLongSearchReservesMemory`.
- **Cost:** Such a statement is refused if the pool cannot pay. The search still doubles with each level.
