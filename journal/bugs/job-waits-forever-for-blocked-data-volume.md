# A job waited forever for a blocked volume of `data/`

- **Found by** an independent tester of the fixes for blocked disks (a model).
- **Symptom.** CREATE INDEX ran into its timeout of 80 s if a store's syncs blocked in `data/` and not in `log/`.
- **Cause.** During jobs a store probed only its log.
- **Fix.** While bulk handlers run, [the probe](writes-fail-while-leader-blocks-in-a-read.md) also writes and syncs its block, in `data/` and in `runs/`.
- **Tests.** Those of the probe. On real processes, a build beside a store with blocked reads took 44 s, of which 30 s are the job's wait for an unreachable store.
- **Cost.** Two small syncs a second during jobs.
