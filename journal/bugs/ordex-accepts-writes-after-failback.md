# Ordex accepts writes after a failback

- **Found by:** The developer of the fixes to migration (a model), as what they leave.
- **Symptom:** An insert into Ordex after `migrate failback` committed, and the source lacked it.
- **Cause:** `failback` infers from a quiet period that no write will follow.
- **Open:** [The source refuses writes after a cutover](source-accepts-writes-after-cutover.md) by triggers, which Ordex lacks. Nothing else was tried.
- **Left to try:** A read-only switch for the database that also covers open sessions.
- **Test:** `ordex_accepts_writes_after_failback.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
