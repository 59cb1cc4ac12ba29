# Valid but unsupported forms failed as the user's mistakes

- **Found by:** An independent tester of clients (a model). Release 0.4 has it too.
- **Symptom:** `AT TIME ZONE INTERVAL`, `AT LOCAL` and `string_to_array` with three arguments gave 42883, `::_int4` 42704, and `RETURNING WITH` 42601.
- **Cause:** They were not among the forms that are known and refused.
- **Fix:** They give 0A000.
- **Test:** `select.sql` and `time.sql` in `testing/differential`.
- **Cost:** None.
