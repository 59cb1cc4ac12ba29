# A repeated key was not recognized

- **Found by:** An independent tester of queries (a model).
- **Symptom:** 42803 or 42P10 for valid queries, and wrong rows with grouping sets.
- **Cause:** Each subquery got new slots, comparisons stripped casts, and conjunctions were split before they were compared with
  the keys.
- **Fix:** A repeated key with a subquery is bound once. If a group key is a cast or a condition, those keep their form after
  WHERE. A primary key in all grouping sets determines its table.
- **Test:** `keys.sql` in `testing/differential`.
- **Cost:** None that was measured.
- **Later:** [Occurrences may differ in their qualifiers](group-key-with-other-spelling-is-refused.md).
