# A write failed while its enum was replaced

- **Found by:** An independent tester of clients (a model).
- **Symptom:** A write with an untyped parameter gave 42704 if a migration replaced the enum meanwhile.
- **Cause:** The restarted statement declared the type that it had inferred.
- **Fix:** [The parameter is parsed again](unnamed-write-stores-wrong-value-after-type-change.md).
- **Test:** `TestParametersBesideTypeChange` in `sql/transaction`.
- **Cost:** None of its own.
