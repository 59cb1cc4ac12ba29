# Go's Unicode rules differed from PostgreSQL's

- **Found by** an independent tester of assumptions (a model).
- **How it showed:** `~* '[a-z]'` matched U+017F and U+212A, `lower`, `upper` and `initcap` differed for some characters, and `'-NaN'` was refused.
- **Cause:** Go folds whole case orbits and has Unicode 15; `initcap` tested for letters, not alphabetic characters.
- **Fix:** At cluster version 3, statements and new definitions have Unicode 16 and PostgreSQL's case variants in patterns, and new definitions are marked as revised. An unmarked index, CHECK or default keeps the former functions (`expr.LegacyRules`). While the catalog has such a definition, statements and new definitions [keep them too](lookup-scans-table-beside-legacy-index.md). A dump lists its unmarked definitions in a setting, and `ordex restore` treats all as unmarked if it does not. A pattern that PostgreSQL refuses keeps its former meaning.
- **Failed:** Changing the functions everywhere [corrupted stored indexes](upgrade-corrupts-expression-indexes.md), and was undone.
- **Rejected:** Rebuilding at the upgrade can find duplicates in a unique index. Choosing the rules for each call would compare an old `lower(email)` with a new `lower($1)`, and miss rows. Choosing them for each statement and column made lookups scan tables.
- **Test:** `differential/testdata/unicode.sql` compares three planes with PostgreSQL. `TestLegacyDefinitionsKeepTheirMeaningBesideRevisedOnes` covers mixed builds, the upgrade and dumps. `TestUnicodeVersionIsUnchanged` fails when Go's tables change.
- **Cost:** Table descriptor version 7, which d01c3c0 and clusters at version 2 refuse in a backup. An upgraded cluster keeps the former results until its old definitions are recreated. Not timed.
