# Two simultaneous decommissions left too few stores

- **Found by** an independent tester (a model).
- **Symptom.** Of four stores, two were accepted for decommissioning.
- **Cause.** Only the command counted the remaining stores, before it sent its request.
- **Fix.** Meta's leader counts them, and proposes one change of membership at a time. The log command is unchanged, so old logs replay alike.
- **Tests.** `TestConcurrentDecommissionsLeaveEnoughStores` in `meta`.
- **Cost.** One confirmation of the leadership for each command.
