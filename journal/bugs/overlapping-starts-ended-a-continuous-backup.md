# Overlapping starts ended a continuous backup

- **Found by:** An independent tester of backups and standbys (a model).
- **Symptom:** Of two `backup --continuous` commands for one location, one succeeded and the other never returned. Interrupting it ended the
  confirmed backup without a warning.
- **Cause:** Both found no slot and drew a stream ID. The second replaced the definition, waited for a base backup of its own stream, and
  dropped the shared slot when it failed.
- **Fix:** Starts and stops hold an advisory lock of the location. A command drops the slot only while it still has that lock.
- **Test:** `TestOverlappingStartsShareOneContinuousBackup`, which never ends without the fix.
- **Cost:** A stop waits for a start that is in progress.
