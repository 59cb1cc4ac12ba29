# A change of type omits some implicit casts of a constraint

- **Found by:** An independent reviewer of [the fix for calls](type-change-reinterprets-lists-and-calls.md) (a model), with random changes.
- **Symptom:** `coalesce(value, 0) <> 2` accepts 2.1 after a change from `smallint` to `numeric`, where PostgreSQL rounds it. `value = ANY (ARRAY[1, 2.1])` refuses 2.1 after one from `integer` to `real`.
  A change between text and a number gives 42883 under `LIKE` or `BETWEEN`.
- **Cause:** The change writes out implicit casts for each kind of node separately, and covers none of these.
- **Open:** No fix was attempted.
- **Left to try:** Handle `ANY`, `LIKE` and `BETWEEN` in `keepArgumentTypes`. In `COALESCE`, PostgreSQL's cast would make a widened column refuse large values that it accepts today.
- **Test:** `type_change_omits_remaining_implicit_casts.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
