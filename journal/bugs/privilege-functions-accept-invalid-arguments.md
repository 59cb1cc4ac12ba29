# The privilege functions accept arguments that PostgreSQL refuses

- **Found by:** An independent tester of [the fix for those functions](privilege-functions-miss-public-and-system-objects.md) (a model). Release 0.4 has it too.
- **Symptom:** `has_table_privilege('orders', 'USAGE')` and `has_table_privilege('orders', 'SELECT, UNKNOWN')` return a boolean instead of 22023, and `has_sequence_privilege` of a table instead of 42809.
- **Cause:** The three functions share one parser of privileges, which needs only one known name of any kind, and none checks the kind of a relation.
- **Open:** No fix was attempted.
- **Test:** `privilege_functions_accept_invalid_arguments.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
