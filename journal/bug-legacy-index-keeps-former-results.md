# Definitions of d01c3c0 keep its rare results

- **Found by:** The developer of the Unicode fix (a model).
- **Symptom:** While such a definition calls `lower` or a similar function, the cluster keeps the former results for rare input.
- **Open:** Changing them [would corrupt the index](bug-go-unicode-rules-differ-from-postgres.md).
- **Test:** `legacy_index_keeps_former_results.py` in testing/knownbugs, an expected failure.
