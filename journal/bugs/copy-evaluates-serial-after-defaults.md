# COPY evaluated its serial column last

- **Found by:** An independent tester of the fixes to defaults (a model).
- **Symptom:** A default of `currval` of the row's own key stored the ID of the previous row, [as INSERT once did](insert-evaluates-serial-after-other-columns.md).
- **Cause:** COPY and imports evaluated all other defaults first.
- **Fix:** They evaluate both kinds in table order.
- **Test:** `testDefaultWithCurrentValue` in `tools/importer`.
- **Cost:** None. The sample of an import takes no values, so it skips such rows, and the table starts with fewer ranges.
