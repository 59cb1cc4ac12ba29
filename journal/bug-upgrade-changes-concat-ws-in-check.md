# Upgrade changes concat ws in check

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** a CHECK or default of d01c3c0 that calls `concat_ws` with a `char(n)` separator ending in a space changes its result, so stored rows can no longer be updated (23514), even before `admin upgrade`.
- Cause: data/expr/polymorphic.go:29 casts the separator to text for all definitions, also legacy ones (`expr.LegacyRules`), against docs/operations.md: "An index, CHECK or default from before admin upgrade keeps its results". `concat_ws(' '::char, a, b)` loses its separator entirely. Indexes are safe, since `concat_ws` is not immutable. 0cb5dde passes.
- **Open:** No fix was tried.
- **Test:** `upgrade_changes_concat_ws_in_check.py` in testing/knownbugs, an expected failure.
