# Recycled buffers took gateways past their memory limit

- **Found by:** Independent testers of queries and of load (models).
- **Symptom:** Exports to 45 slow clients took a gateway of 256 MiB past its limit while its pool reported about 39 MiB. A subquery within an `EXISTS` held about 250 MB, and a report of 30 branches over twice its budget.
- **Cause:** Each lookup and each stage with tasks had a free list of its own, whose values were no longer charged. A list bounded the size of one value, but not the sum over stages and nested tasks. Recycled chunks and pages also kept references to old replies and keys.
- **Fix:** The lists belong to a stage, and all lists of a query together hold at most half of what it has reserved and a quarter of its budget. A reused chunk is cut to its contents, and operators whose buffers have grown are not reused. Charging idle buffers was not tried, since it would take memory from read-ahead.
- **Test:** `TestRandomPlansHoldWhatTheyReserve`, `TestFinishedLookupsKeepNoBuffers` and `TestNestedTasksKeepNoBuffers` compare the live heap with the reservation.
- **Cost:** Operators of correlated subqueries are built again more often. With 20,000 outer rows and `ORDER BY ... LIMIT 1`, the gateway took 2.2 s of CPU for six queries, against 1.4 to 1.7 s (three alternating runs on a busy machine). A page and an export differed by less than their noise.
- **A wrong measurement:** The report's script still failed 2 of 10 runs. It read the heap's size after fetching a profile as text, of over 30 MB, and so counted that
  garbage. In five paired readings it gave 14 to 27 MiB, against 11 to 12 MiB right after the collection. Release 0.4 holds 39 MiB by the corrected reading.
