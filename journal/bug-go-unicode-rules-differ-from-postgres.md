# Go's Unicode rules differed from PostgreSQL's

- **Found by** an independent tester of assumptions (a model).
- **How it showed:** `~* '[a-z]'` matched U+017F and U+212A, `lower`, `upper` and `initcap` differed for some characters, and `'-NaN'` was refused.
- **Cause:** Go folds whole case orbits and has Unicode 15; `initcap` tested for letters, not alphabetic characters.
- **Fix:** patterns are translated with explicit cases, and the additions of Unicode 16 are listed. They were found by comparing every code point with PostgreSQL 18. A test fails when Go's tables change.
- **Test:** `differential/testdata/unicode.sql` compares the first three planes with PostgreSQL.
- **Cost:** an index on these functions has other keys for the affected characters, so the upgrade has a check for it.
