# An enum renamed to a built-in name broke a dump

- **Found by:** an independent tester of privileges and dumps (a model).
- **Symptom:** After an enum was renamed to `text`, or its schema to `serial4`, a successful dump failed to restore.
- **Cause:** The rename stored casts without `public`. A serial type was recognized by the first part of a name.
- **Fix:** The rename keeps `public` before a built-in name, and a serial type has no schema. Casts that an earlier rename has stored are not repaired.
- **Test:** `TestEnumsRenamedToBuiltInNamesAreRestored`.
- **Cost:** None.
