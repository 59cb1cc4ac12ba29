# A change from timestamp to date refuses an interval literal

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** `ALTER COLUMN ... TYPE date` got 42725 for a `CHECK` with `starts_at + '1 hour'`.
- **Cause:** The constraint is stored as text, and its operator is ambiguous with the new type.
- **Open:** No fix was attempted.
- **Left to try:** In `ParseForTypeChange`, cast the quoted operands of an operator that does not bind, or whose type changes, to their old types.
- **Test:** `type_change_to_date_refuses_interval_literal.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
