# The dump of the least timestamp could not be restored

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** West of UTC, the least `timestamptz` is written with the date 4714-11-23 BC, and its input gave 22008.
- **Cause:** The parser checked the range of the date before it applied the offset.
- **Fix:** A timestamp may have that date, and its range is checked after the offset.
- **Test:** `TestExtremeTimestampsAreRestoredInAnyZone`.
- **Cost:** None.
