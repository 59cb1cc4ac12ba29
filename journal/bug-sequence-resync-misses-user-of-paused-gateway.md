# A resynchronization misses a user on a paused gateway

- **Found by:** An independent tester of the sequence fixes (a model).
- **Symptom:** After RESTART and `setval` to the maximum, the ID of an open transaction on a gateway that was paused for 4 s is repeated.
- **Cause:** An incomplete list of sessions counted as having no users.
- **Fix:** It counts as having one.
- **Test:** `TestSetvalAfterRestartFailsBesidePausedGateway`.
- **Cost:** After a gateway's crash such a `setval` waits, or gives 40001, until meta forgets the gateway after 15 s.
