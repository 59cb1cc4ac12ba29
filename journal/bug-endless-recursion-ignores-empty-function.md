# An endless recursion ignores an empty function

- **Found by:** The developer of the fix for empty joins (a model).
- **Symptom:** Joined to `generate_series(1, 0)`, a recursion that only LIMIT ends gives 53200.
- **Open:** The existence test before the recursion does not cover functions. No fix was tried.
- **Test:** `endless_recursion_ignores_empty_function.py` in testing/knownbugs, an expected failure.
