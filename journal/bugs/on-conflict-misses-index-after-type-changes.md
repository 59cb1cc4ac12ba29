# ON CONFLICT misses an index after changes of a column's type

- **Found by:** An independent tester of [the fix for several changes of type](second-type-change-alters-comparison.md) (a model). It is a regression of the fixes that write implicit casts: release 0.4 passes the script.
- **Symptom:** After changes from `double precision` to `numeric` and back, `ON CONFLICT (player) WHERE score < 2` gives 42P10 for the index with that predicate. PostgreSQL finds it.
  Of 1,597 random definitions with up to three changes, 13 did so. Two had one change: `NULLIF` of a `double precision` that becomes a `real`.
- **Cause:** In the script, the changes leave `2::double precision` and `'2'::bigint` in the predicates. The proof does not match those with the statement's constants, which have other types. The other cases were not examined.
- **Open:** No fix was attempted. Without the casts an index would hold other rows than in PostgreSQL, which is worse than this error.
- **Test:** `on_conflict_misses_index_after_type_changes.py` in testing/knownbugs is an expected failure.
- **Cost:** None, since nothing changed.
