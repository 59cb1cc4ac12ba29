# A drained group keeps a dropped table

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** With a retention of an hour and dropped tables, all six groups remained after three of six stores were decommissioned. The stores were freed, and reads of the past stayed right.
- **Cause:** The range map keeps a dropped index for the retention. The balancer follows only the indexes of the catalog, and meta begins no move of a dropped one.
- **Open:** Nothing was tried, since both the replicated state machine and the balancer would have to change.
- **Left to try:** From cluster version 5 on, move the dropped indexes of a draining group, except those of failed jobs.
- **Test:** `drained_group_keeps_dropped_table.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
