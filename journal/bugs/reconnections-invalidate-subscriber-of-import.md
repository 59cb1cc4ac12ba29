# Reconnections invalidate a subscriber that reads an import

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** An imported table replaced one that took over a tenth of each disk. The gateway of a consumer restarted three times while that read the import. Its slot was invalidated, on disks that were mostly free.
- **Cause:** A regression of [the limit for stalled slots](unreachable-archive-keeps-dropped-tables-on-full-disks.md). The cursor stands still during the whole import, and the count of interruptions never falls meanwhile.
- **Open:** No change was attempted. Meta cannot tell that consumer from one that fails in every attempt, for which the limit prevents full disks.
- **Left to try:** Reset the count after some minutes with one owner, or invalidate only once a disk is nearly full.
- **Test:** `reconnections_invalidate_subscriber_of_import.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
