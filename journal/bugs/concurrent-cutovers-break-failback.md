# Two cutovers at once left a gap in the source's subscription

- **Found by:** An independent tester of the fixes to migration (a model). [A fix](enabled-always-event-trigger-stops-failback.md) had made it more frequent: 7 of 8 runs, against 1 of 8 before.
- **Symptom:** One `cutover --failback` reported "has no failback", and the other succeeded. The source lacked the first writes to Ordex, so `failback` failed.
- **Cause:** Each command replaced the subscription and its slot in its quiet period, even if the other had committed the cutover meanwhile.
- **Fix:** `cutover` holds an advisory lock in the source, and a second one waits. A comparison of rows releases only its own lock.
- **Test:** `TestCutoverWaitsForAnotherCutover` in `tools/migrate`, which fails without the fix.
- **Cost:** A paused `cutover` blocks another until it is ended. One whose host is lost does so until the source's TCP keepalives fail, which are set to 30 s.
