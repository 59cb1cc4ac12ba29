# A failback succeeded after a failover of the source had lost rows

- **Found by:** An independent tester of migration (a model).
- **Symptom:** A lagging standby took over, and lacked transactions that the former primary had confirmed.
- **Cause:** `failback` trusted the slot's position.
- **Fix:** `failback` compares all rows of the tables and columns that exist at that time, and fails on a difference.
- **Test:** `TestFailbackRefusesSourceThatDiffers` has missing rows of other causes.
- **Cost:** A failback takes as long as `verify`.
