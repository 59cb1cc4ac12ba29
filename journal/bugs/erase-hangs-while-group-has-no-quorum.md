# An erasure hung while a group had no quorum

- **Found by:** An independent tester of [the wait for the watermark](expired-snapshot-reads-erased-column-as-null.md) (a model).
- **Symptom:** With a dropped column and two stores down, `admin erase` neither ended nor named them.
- **Cause:** The surviving replica waited for a log entry, and the command reported errors only after all stores had replied.
- **Fix:** The first error ends the other calls.
- **Test:** `TestEraseFailsWhileAGroupHasNoQuorum` in `tools/admin`.
- **Cost:** The error may name only one of several stores that are down.
