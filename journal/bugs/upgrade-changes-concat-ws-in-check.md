# The upgrade changed concat_ws in a CHECK

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** A `CHECK` or default of d01c3c0 that calls `concat_ws` with a padded `char(n)` separator changed its result, even before `admin upgrade`. Updates of stored rows gave 23514.
- **Cause:** 2d53136 cast the separator to text, as PostgreSQL does, also in legacy definitions. Its other changes only turn errors into results or into other errors, or change details of errors.
- **Fix:** The padding is one of the [legacy rules](go-unicode-rules-differ-from-postgres.md). The manual's query recreates these definitions too.
- **Rejected:** Keeping the padding only in the stored definition. The `CHECK` would then refuse a value that a statement computes with the same expression.
- **Test:** `TestLegacyDefinitionKeepsPaddingOfSeparator` and `TestDocumentedQueryRecreatesAllLegacyDefinitions`.
- **Cost:** A legacy definition with `concat_ws` [keeps the former results](legacy-index-keeps-former-results.md) of all versioned functions, and any other one keeps that of `concat_ws`.
