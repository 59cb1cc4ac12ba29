# Go's Unicode rules differed from PostgreSQL's

- **Found by** an independent tester of assumptions (a model).
- **How it showed:** `~* '[a-z]'` matched U+017F and U+212A, `lower`, `upper` and `initcap` differed for some characters, and `'-NaN'` was refused.
- **Cause:** Go folds whole case orbits and has Unicode 15; `initcap` tested for letters, not alphabetic characters.
- **Fix:** only `'-NaN'` is fixed; the rest is open. Unicode 16's additions and explicit cases in patterns matched PostgreSQL, but were undone: they changed the keys of [stored indexes](bug-upgrade-corrupts-expression-indexes.md), such as a unique one on `lower`, and a corrupt index is the worse bug. A fix needs a version of these rules in each definition.
- **Test:** `session/testdata/rare_values.sql` has `'-NaN'`. `differential/testdata/unicode.sql` compares the characters below U+017F with PostgreSQL. `TestUnicodeVersionIsUnchanged` fails when Go's tables change.
- **Cost:** none.
