# A header in another order was loaded as a row

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** Without `HEADER`, text columns took it, and every value went to the wrong column.
- **Cause:** The names were compared only by position.
- **Fix:** In the first line they are compared in any order.
- **Test:** `TestRead` of `copyformat`.
- **Cost:** None.
