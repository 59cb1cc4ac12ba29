# A failback failed on many values in another spelling

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** With 450,000 values of a former `macaddr` column in upper case, `failback` and `verify` ended with 54000.
- **Cause:** All respelled values were one literal in the query of the target.
- **Fix:** The comparison sends the values to the source in batches of 4 MiB, and replaces them in its own lines.
- **Test:** `TestRespelledValuesMayExceedStatementLimit`.
- **Cost:** None.
