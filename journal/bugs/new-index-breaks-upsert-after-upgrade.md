# A new index broke upserts after an upgrade

- **Found by** an independent reviewer of fixes (a model).
- **How it showed:** Beside an old index on `lower(email)`, one on `lower(coalesce(username, email))` made `ON CONFLICT (lower(username))` fail with 42P10.
- **Cause:** The new index made `username` a legacy column, whose unique index was revised.
- **Fix:** [One variant of the functions for the whole catalog](lookup-scans-table-beside-legacy-index.md).
- **Test:** `TestLegacyDefinitionsKeepTheirMeaningBesideRevisedOnes`.
- **Cost:** While one legacy definition remains, the whole cluster [keeps the former results](legacy-index-keeps-former-results.md) for rare input. Not timed.
