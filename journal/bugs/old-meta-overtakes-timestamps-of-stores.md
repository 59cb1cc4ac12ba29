# Meta on recent copies overtook the timestamps of the stores

- **Found by:** An independent tester of the fixes to recovery (a model).
- **Symptom:** Meta started 10 s before the stores, on copies that lacked one `CREATE TABLE`. It served without that table.
- **Cause:** It published that stores and groups were down, and each of those updates took a timestamp.
- **Fix:** Until its history is confirmed, a leader compares with its timestamp at the election, and sends the stores none.
- **Test:** `TestOwnTimestampsOfAnUnconfirmedLeaderDoNotOvertakeAStore`.
- **Cost:** None. A second election before any store answers needed [another fix](old-meta-copies-run-unchecked-before-stores.md).
