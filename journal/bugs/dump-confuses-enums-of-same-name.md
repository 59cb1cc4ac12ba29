# A dump confused two enums of the same name

- **Found by:** an independent tester of privileges and dumps (a model).
- **Symptom:** With columns of `public.status` and `billing.status`, a successful dump failed to restore with 42804.
- **Cause:** The qualification of enum casts, added in 0bd23a0, looked only at enums outside `public`, so any of them matched a name without a schema.
- **Fix:** It resolves a name as the binder does: by the column's own type in a default, and otherwise by the first column that matches.
- **Test:** `TestEnumsOfSameNameAreRestored`.
- **Cost:** None.
