# Wide rows from many gateways exceeded a store's memory

- **Found by:** An independent tester of memory limits (a model).
- **Symptom:** Rows of 4 MB from 32 gateways took a store of 180 MiB to 224. Release 0.4 had raised the requirement for such rows from 160 MiB
  to let a test pass, so a store that ran on 0.3 could refuse to start.
- **Cause:** Each connection buffered a whole frame, and a whole reply, outside any budget. Heap profiles at the peaks showed further ones. A step that had waited
  2 s for the budget of wide rows entered without it, so a long queue entered all at once. A merge, with seven copies, ran beside a move and a catch-up.
  The read of a row for its lock took no budget, and returned its wide buffers to a pool.
- **Fix:** A store reserves a large frame before it reads it, and bounds the unread replies of all connections. It disconnects a stalled peer whose memory others
  wait for. The timeout of the budget counts only time without progress. Merges and moves wait up to 2 s for the headroom of 12 rows, and lock reads take the budget.
  The requirement is 160 MiB again, with the tests as they were.
- **Attempts:** The highest peak of three stores in `TestSmallStoreStaysWithinItsLimitWithTheWidestRows`, in MiB of 160, at a load average above 100 on 32 cores.
  Each line includes those above it. A cluster test of concurrent locks passed without its fix, since one gateway admits few writes at once, and was dropped.

  | Change | Each run |
  | --- | --- |
  | Bounded connections | 153, 145, 141; with profiling 144, 145, 150 |
  | The timeout, and lock reads | 148, 154 |
  | Background steps wait for headroom | 138, 138, 147, 140, 140, 135, 145, 143 |

  With 32 gateways and 180 MiB, the first change alone gave 145 and 135.
  One budget for all frames above 64 KiB was a regression, which an independent tester (a model) found: beside three gateways that sent 3 MB rows at 500 kB/s,
  a fourth made 5 inserts of 600 kB in 15 s instead of about 80. Frames from 1.25 MiB got their own budget.
- **Left:** A leader still buffers an append for each stalled follower, and a page that decodes to a wide row is charged only once it is decoded.
- **Test:** `memory_test.go` in `base/transport`, `budget_test.go` in `store/widerows`, `TestLockOfWideSettledRowTakesTheBudget` in `store/reads`, and the restored tests in `testing/memorylimit`.
- **Cost:** A store of 160 MiB receives one row of 4 MiB at a time from its gateways. A gateway that pauses within a wide row delays those of the others for up to 2 s, and a slow one for its transfer.
