# Go's Unicode rules differed from PostgreSQL's

- **Found by** an independent tester of assumptions (a model).
- **How it showed:** `~* '[a-z]'` matched U+017F and U+212A, `lower`, `upper` and `initcap` differed for some characters, and `'-NaN'` was refused.
- **Cause:** Go folds whole case orbits and has Unicode 15; `initcap` tested for letters, not alphabetic characters.
- **Fix:** At cluster version 3, statements and new definitions have Unicode 16 and PostgreSQL's case variants in patterns, and new definitions are marked as revised. An unmarked index, CHECK or default keeps the former functions (`expr.LegacyRules`). A statement that applies a function to a column on which an unmarked index has it is bound again, with that function's former variant throughout, so `lower(email) = lower($1)` uses the index and finds the rows that it did. A new index on that function and column follows the old one, since no statement could use it otherwise. A dump lists its unmarked definitions in a setting, and `ordex restore` treats all as unmarked if it does not. A pattern that PostgreSQL refuses keeps its former meaning.
- **Failed:** Changing the functions everywhere [corrupted stored indexes](bug-upgrade-corrupts-expression-indexes.md), and was undone.
- **Rejected:** Rebuilding at the upgrade can find duplicates in a unique index. Choosing the rules for each call would compare an old `lower(email)` with a new `lower($1)`, and miss rows. One rule set for each cluster would never give an upgraded one PostgreSQL's results.
- **Test:** `differential/testdata/unicode.sql` compares three planes with PostgreSQL. `TestLegacyDefinitionsKeepTheirMeaningBesideRevisedOnes` covers mixed builds, the upgrade and dumps. `TestUnicodeVersionIsUnchanged` fails when Go's tables change.
- **Cost:** Table descriptor version 7, which d01c3c0 and clusters at version 2 refuse in a backup. A statement on a column with an old index is bound twice, keeps the former results until that index is recreated, and cannot use a new index on the same function of another column. Not timed.
