# An event trigger that logs DDL made every cutover fail

- **Found by:** An independent tester of the recent fixes to the tools (a model).
- **Symptom:** `cutover` ended with 25006 for the table of the log.
- **Cause:** The statements that make the source refuse writes fired the event trigger, whose write was then refused.
- **Fix:** The sessions of the migration may write.
- **Test:** `TestCutoverLetsEventTriggersWrite`.
- **Cost:** None.
