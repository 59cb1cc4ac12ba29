# An expired snapshot kept garbage collection a whole maximum age behind

- **Found by** an independent tester (a model).
- **Symptom.** Beside a session that was idle in an expired transaction, a dropped table was deleted after `--max-snapshot-age`, not `--gc-delay`.
- **Cause.** A gateway reported only its oldest pin, also after it had expired, so meta could not tell whether younger ones existed.
- **Fix.** It reports the oldest pin at or above the GC watermark.
- **Tests.** `TestOldestPinOmitsExpiredSnapshots` in `api/metaclient`.
- **Cost.** None.
