# An old CHECK refused its own expression

- **Found by** an independent reviewer of fixes (a model).
- **How it showed:** After `admin upgrade`, `CHECK (factor = power(1 + rate, years))` refused a row computed by that expression.
- **Cause:** Statements followed old indexes, but not old constraints.
- **Fix:** [One variant of the functions for the whole catalog](lookup-scans-table-beside-legacy-index.md).
- **Test:** `TestLegacyDefinitionsKeepTheirMeaningBesideRevisedOnes`.
- **Cost:** While one legacy definition remains, the whole cluster [keeps the former results](legacy-index-keeps-former-results.md) for rare input. Not timed.
