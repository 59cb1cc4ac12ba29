# A CHECK of cdcf252 changes its meaning in the upgrade

- **Found by:** An independent tester of operations (a model).
- **Symptom:** With `ILIKE ANY` or a non-ASCII `~*` under an explicit `COLLATE "C"`, or with two explicit collations, every insert and update gave 0A000 or 42P21. A row that cdcf252 had accepted under `code !~ '\w'` gives 23514 at its next update.
- **Cause:** A `CHECK` is stored as text, and d01c3c0 changed what that text means. [Legacy rules](go-unicode-rules-differ-from-postgres.md) keep the results of d01c3c0, not those of cdcf252, which ignored `COLLATE`.
- **Fix:** `planner.RemoveRefusedCollations` drops the `COLLATE` clauses that would fail: all of them if the text does not bind, and otherwise those of each `~*` with a constant non-ASCII pattern. d01c3c0 never evaluated these, so every stored row satisfies the meaning of cdcf252. Writes, printed definitions, type changes and `ordex restore` use it. The descriptor stays as it is.
- **Rejected:** Implementing these operators under "C". PostgreSQL's meaning refuses rows that cdcf252 stored, such as `É` under `code COLLATE "C" ~* 'é'`.
- **Open:** Text that both releases evaluate, with different results: `\w`, and case mapping under `COLLATE "C"`. No choice of meaning accepts every stored row. On real processes, under `CHECK ((code ~ '\w') = a)`, cdcf252 stored `('é', false)`, and d01c3c0 then stored `('é', true)` in the same table. The same happened with `lower(upper(code) COLLATE "C") = b`. Accepting a row under either meaning would admit rows that the running release refuses. The changelog has a query that finds such constraints.
- **Unfinished attempt:** An update passed a legacy `CHECK` whose columns it left unchanged, and dump and restore added such a constraint after the rows, as `NOT VALID` if a row failed it. This touches every update and restore, and was dropped because it was not verified, not because it failed.
- **Not changed:** A `DEFAULT` with such a `COLLATE`, a pattern that is not constant, and a dump of an earlier release that psql loads. They give an error.
- **Test:** `TestStoredCheckLosesOnlyRefusedCollations` and `TestOnlyRestoredCheckLosesRefusedCollation`. `released_check_changes_meaning_after_upgrade.py` in testing/knownbugs is an expected failure for the open part.
- **Cost:** A new `CHECK` with such a `~*` is refused when it is declared, not at each write, since it could not be told from one of cdcf252. A constraint with `COLLATE` is bound once more when its table is compiled or printed (not timed).
