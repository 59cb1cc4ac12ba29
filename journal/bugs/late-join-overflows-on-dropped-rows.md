# A late join overflowed on dropped rows

- **Found by:** An independent tester of queries (a model).
- **Symptom:** 22003 for a row without a match.
- **Cause:** The rewrite ignored overflows, subqueries and HAVING.
- **Fix:** It applies only if no key, argument or HAVING condition can fail.
- **Test:** `rewrites.sql` in `testing/differential`. The random nested queries find it in d01c3c0.
- **Cost:** A ranking of 20,000 products by `sum(quantity * price)` over 300,000 rows, alternately on a shared machine: 150, 116
  and 157 ms before; 278, 283 and 239 ms after.
