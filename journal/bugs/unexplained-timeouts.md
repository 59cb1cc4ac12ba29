# Timeouts and slow recoveries without a known cause

- **Found by** the developers (models), in the runs of [full-size](../measurements/full-size.md), [flaky-tests](../decisions/flaky-tests.md), [independent-check](../measurements/independent-check.md) and [fleet](../measurements/fleet.md).
- **Attempts.** All ran on one shared machine with 32 cores, once on d01c3c0 and once on dd34a87 unless a row says otherwise. No fleet was available,
  so a pass here does not show that the symptom is gone at full size.

| Symptom | Attempt | Result |
| --- | --- | --- |
| Fault runs timed out in an index build or a backup, or did not recover within 2 minutes at a load of 300 to 470 | 60 runs of `ordex chaos --seed 4200001 --max-outage 0` on dd34a87, at sampled loads of 20 to 90 | Not reproduced. Recovery took 12 to 39 s. |
| A destroyed store's groups stayed under-replicated for 200 s beside 737 moves | One of 9 stores lost its directory during a scatter of 1,000 ranges with a million rows | Not reproduced: healthy at the first check, after 3 s. In a smaller first try, the scatter may have ended before the fault. |
| Listening gateways refused TLS connections | 150 clients connected ten times each to three new gateways, in three clusters | Not reproduced in 4,500 connections. |
| A zone cut cost 17 s of traffic | One zone of 9 stores cut off for 20 s, with 8 readers | Not reproduced. No read failed, and the longest gap was 0.6 s. |
| A gateway refused requests after a full crash, and "no leader" under load | All processes of a cluster with 12 stores killed and restarted, with 8 writers | Not reproduced. Commits resumed after 0.7 and 0.4 s. The import on 1,000 stores and the fleet's late seconds were not tried. |
| 40001 beside `admin scatter` | Transactions that stay open for 1.5 s, and for 8 s, during three scatters | Reproduced with 8 s on both builds, and not with 1.5 s. An operator's move aborts a long writer, as [documented](../../docs/transactions.md). The sum of the rows equalled the confirmed commits. |

- **Fix and cost.** None, since no attempt showed a defect.
