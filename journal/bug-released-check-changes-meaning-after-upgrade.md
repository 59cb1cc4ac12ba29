# A CHECK of cdcf252 changes its meaning in the upgrade

- **Found by:** An independent tester of operations (a model).
- **Symptom:** A row that cdcf252 had accepted under `code !~ '\w'` gives 23514 at its next update. With `ILIKE ANY` or a non-ASCII `~*` under an explicit `COLLATE "C"`, or with two explicit collations, every insert and update gives 0A000 or 42P21.
- **Cause:** A `CHECK` is stored as text, and d01c3c0 changed what that text means. [Legacy rules](bug-go-unicode-rules-differ-from-postgres.md) keep the results of d01c3c0, not those of cdcf252.
- **Open:** No fix was tried. A cluster that has run d01c3c0 can have rows that satisfy only the newer meaning, so going back would refuse those. The changelog has a query that finds such constraints.
- **Test:** `released_check_changes_meaning_after_upgrade.py` in testing/knownbugs is an expected failure.
- **Cost:** None, since nothing changed.
