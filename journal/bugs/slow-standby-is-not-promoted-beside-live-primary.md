# A slow standby is not promoted beside a live primary

- **Found by:** A developer (a model), after [a related fix](promote-failed-while-the-standby-was-working.md).
- **Symptom:** With 1.2 s for each request to S3, `admin promote` failed after a minute, and the standby stayed read-only. With the primary stopped, it succeeded.
- **Cause:** The standby reads the log files, and tries the numbers for its end file, one at a time. The primary adds one each second.
- **Open:** Nothing was tried. An end file at a guessed later number would leave a gap if the primary stopped, which looks like damage.
- **Left to try:** Concurrent reads, and a file that asks the primary to stop archiving.
- **Test:** `slow_standby_is_not_promoted_beside_live_primary.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
