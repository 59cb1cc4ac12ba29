# A failback waited forever for a stopped subscription

- **Found by:** An independent tester of migration (a model).
- **Symptom:** A column was dropped in the source first, as the manual said. The subscription stopped, and `failback` never returned.
- **Cause:** The manual had the wrong order for a removal, and the wait looked only at the position.
- **Fix:** The manual gives the order for each change. The wait fails once the subscription makes no progress and its process is absent or keeps restarting.
- **Test:** `TestFailbackReportsStoppedSubscription`.
- **Cost:** None.
