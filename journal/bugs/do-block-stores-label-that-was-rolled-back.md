# A DO block stored an enum label that was rolled back

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** A variable kept a label whose `ADD VALUE` an exception had undone, and a later `INSERT` committed its key. Reads of the
  column panicked until another label got that key.
- **Cause:** Nothing compared a variable's key with the current type.
- **Fix:** A handler first marks the surviving variables whose key the type lacks, since a later label can reuse the key. Reading one gives
  22P03.
- **Test:** `TestSessions`, "DO refuses a label that was rolled back".
- **Cost:** None.
