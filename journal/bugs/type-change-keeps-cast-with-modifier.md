# A change of a type's modifier keeps a cast of the column to its old type

- **Found by:** An independent tester of [the fix for redundant casts](type-change-keeps-redundant-cast.md) (a model), with random changes. It precedes that fix.
- **Symptom:** `CHECK (amount::numeric(8, 2) > 0)` gives 22003 for 5,000,000,000 after a change from `numeric(8, 2)` to `numeric(12, 2)`. PostgreSQL accepts it.
- **Cause:** Probably that `removeRedundantCasts` compares the two types without their modifiers.
- **Open:** No fix was attempted.
- **Left to try:** Compare the types that the two tables declare.
- **Test:** `type_change_keeps_cast_with_modifier.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
