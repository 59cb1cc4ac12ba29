# A coalesced fetch with a filter hid a missing row

- **Found by:** A review of the limits in [reports](../decisions/reports.md).
- **Symptom:** Never seen in use: it needs an index that disagrees with its table. Such a row was left out instead of being an
  error (I13).
- **Cause:** The reply to a span does not tell a missing row from a filtered one.
- **Fix:** A fetch with a store filter is not coalesced.
- **Test:** `TestMissingRowAmongAdjacentKeysIsAnError` in `exec`.
- **Cost:** 30,000 filtered fetches, alternately on a shared machine: 280, 111 and 142 ms before; 335, 157 and 146 ms after.
