# An outer ORDER BY discarded the order of an aggregate's input

- **Found by:** An independent tester of queries (a model).
- **Symptom:** `array_agg` over an ordered subquery had the order of the scan if the groups were sorted.
- **Cause:** A subquery lost its order whenever its parent had one.
- **Fix:** It keeps it under DISTINCT ON, and under an aggregate that depends on the order.
- **Test:** `rewrites.sql` in `testing/differential`.
- **Cost:** Such a subquery is sorted. Not timed.
