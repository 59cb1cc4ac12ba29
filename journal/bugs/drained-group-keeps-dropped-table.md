# A drained group kept a dropped table

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** With a retention of an hour and dropped tables, all six groups remained after three of six stores were decommissioned. The stores were freed, and reads of the past stayed right.
- **Cause:** The range map keeps a dropped index for the retention. The balancer followed only the indexes of the catalog, and meta began no move of a dropped one.
- **Fix:** A dropped index above the GC watermark is moved off a draining group. That includes the index of a failed job, since a late attachment is checked like a prepare.
- **Test:** `TestShrinkingRemovesGroupsWhileHistoryIsRetained`, which was seen to fail without the fix.
- **Cost:** It needs cluster version 5. The dropped rows are copied by a move, instead of with their replicas.
