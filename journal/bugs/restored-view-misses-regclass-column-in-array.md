# Restored view misses regclass column in array

- **Found by** an independent tester (a model) of the fix d0401a3, which caused it.
- **Symptom:** a view outside public with `regclass_column = ANY ('{orders,items}')` matches nothing after dump and restore.
- **Cause, from reading:** convertForLiteral (planner/identifier_names.go:90) formats the name by the view's path, which a restore changes, but does not record the literal in comparedNames, so the dump leaves it unqualified.
- **Fix:** The dump rewrites every literal that the binder has given [an identifier type](../decisions/identifier-types.md).
- **Test:** `TestNamesInViewOfOtherSearchPathAreRestored`.
