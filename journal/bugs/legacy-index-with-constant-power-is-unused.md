# An old index with a constant power was unused

- **Found by** an independent reviewer of fixes (a model).
- **How it showed:** After `admin upgrade`, no statement used an index on `(balance * power(1.05::float8, 10))`.
- **Cause:** The stored tree has only the folded constant, whose last digit changed.
- **Fix:** [One variant of the functions for the whole catalog](lookup-scans-table-beside-legacy-index.md). It reads the text of each definition.
- **Test:** `TestLegacyDefinitionsKeepTheirMeaningBesideRevisedOnes`.
- **Cost:** While one legacy definition remains, the whole cluster [keeps the former results](legacy-index-keeps-former-results.md) for rare input. Not timed.
