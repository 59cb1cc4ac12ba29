# An event trigger of the source stops the cutover

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** With a trigger that logs every schema change into a table, `cutover` waited without end. With one that calls `nextval`, it failed with 2200H after
  the migration had ended, and left the slot and a disabled subscription.
- **Cause:** The statements of `cutover` fired the trigger, whose write began another quiet period. The fence had [exhausted its sequence](source-accepts-nextval-after-cutover.md).
- **Fix:** A superuser's `cutover` and `failback` run with `session_replication_role = replica`. No statement drops a missing subscription. No sequence is exhausted
  in a database with an event trigger.
- **Test:** `TestEventTriggersOfSourceDoNotStopCutover`. `TestCutoverLetsEventTriggersWrite` has a trigger that still fires.
- **Cost:** A log of schema changes lacks those of the two commands, unless its trigger is `ENABLE ALWAYS`, which [has some](enabled-always-event-trigger-stops-failback.md).
