# The test before an endless recursion reads a cross product

- **Found by:** An independent tester of the planner (a model).
- **Symptom:** Joined to two tables of 20,000 rows with a condition on both, such a recursion took over 15 s. d01c3c0 also timed out.
- **Open:** All inner relations are in one existence test, although only the recursion connects them. No fix was tried.
- **Test:** `endless_recursion_guard_reads_cross_product.py` in testing/knownbugs, an expected failure.
