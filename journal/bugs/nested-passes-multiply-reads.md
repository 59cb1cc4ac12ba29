# Nested passes multiply the reads

- **Found by:** An independent tester of the executor (a model).
- **Symptom:** Under a budget of 4 MB, a grouping over a grouping read a table of 60,000 rows 315 times, in 14 s. With 256 MB it took 0.2 s (one run each, on a
  shared machine). d01c3c0 documented at most 32 reads.
- **Cause:** Each step has its own bound of 32 passes, and each pass runs all passes of the steps below it.
- **Open:** No fix was built. One bound for the whole query would give 53200 for queries that work. Keeping the inner result takes the memory that is lacking, or a disk,
  which gateways do not use for queries.
- **Test:** `nested_passes_multiply_reads.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
