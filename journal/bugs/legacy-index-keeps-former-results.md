# Definitions of d01c3c0 keep its rare results

- **Found by:** The developer of the Unicode fix (a model).
- **Symptom:** While such a definition calls `lower` or a similar function, the cluster keeps the former results for rare input.
- **Open:** No fix keeps every stored row, constraint and index. Three states are possible for a definition, and each was tried:
  1. New results with the stored entries [corrupt the index](upgrade-corrupts-expression-indexes.md).
  2. New results in statements only make `lower(email) = lower($1)` miss rows through the index, or [never use it](lookup-scans-table-beside-legacy-index.md), and make a CHECK refuse its own expression.
  3. Rebuilding with the new results fails for valid data. On a cluster upgraded from d01c3c0, it gave 23505 for a unique index on `lower` with the rows U+A7CB and U+0264, and 23514 for `CHECK (f = power(1.05::float8, y))` with a row that d01c3c0 had computed. Only the owner can choose which row to change.
- **Not done:** Where no row conflicts, `admin upgrade` could rebuild by itself. All definitions must change in one commit, so it would stop writes to all their tables for the builds.
- **Upgrade step:** The [documented step](../../docs/upgrading.md#legacy-definitions) now has a query that gives its statements. After the two rows were deleted, it rebuilt that cluster's indexes, constraints and defaults, with each function and operator in several spellings. The dump then listed no legacy definition and had the same definitions, `admin check` passed, and `lower` gave U+0264.
- **Test:** `legacy_index_keeps_former_results.py` in testing/knownbugs, an expected failure. `TestDocumentedQueryRecreatesAllLegacyDefinitions` runs the query of the manual.
- **Cost:** None.
