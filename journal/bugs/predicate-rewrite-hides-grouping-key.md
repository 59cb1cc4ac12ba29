# A rewritten predicate hid a grouping key

- **Found by:** An independent tester of clients (a model).
- **Symptom:** 42803 for `IS TRUE` in both GROUP BY and HAVING, and for the JSON of a left-joined row.
- **Cause:** Predicates were rewritten before they were compared with the keys, and each whole-row reference had its own marker.
- **Fix:** That of [repeated keys](repeated-key-expression-is-not-recognized.md), and one marker for each FROM item.
- **Test:** `keys.sql` in `testing/differential`.
- **Cost:** None that was measured.
