# The select list changed the rows beside a legacy index

- **Found by** an independent reviewer of fixes (a model).
- **How it showed:** Selecting `lower(email)` made `WHERE lower(username) = $1` miss a row with a letter of Unicode 16.
- **Cause:** One call on a column with an old index changed all calls of the statement.
- **Fix:** [One variant of the functions for the whole catalog](lookup-scans-table-beside-legacy-index.md).
- **Test:** `TestLegacyDefinitionsKeepTheirMeaningBesideRevisedOnes`.
- **Cost:** While one legacy definition remains, the whole cluster [keeps the former results](legacy-index-keeps-former-results.md) for rare input. Not timed.
