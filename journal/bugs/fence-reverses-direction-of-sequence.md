# The fence reverses the direction of a sequence

- **Found by:** An independent tester of recent fixes (a model), by comparing random sequences with those of a database without a fence. No release has it.
- **Symptom:** After the cutover, an ascending sequence with negative values got `NO MAXVALUE` in both databases. After the failback, its maximum in the source was -1.
- **Cause:** The sign of the fence's increment followed the last value, and PostgreSQL takes the default bounds from that sign.
- **Fix:** The increment keeps its sign. The fence moves the last value to 1 or -1, or to the end of the range, from where each step fails.
- **Test:** `TestFenceKeepsDirectionOfSequences`, seen to fail without the fix.
- **Cost:** The source refuses a new bound that excludes this last value, unless the statement also has `RESTART`.
