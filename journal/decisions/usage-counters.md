# Counting the use of tables and indexes

This entry was written from the code. There is no record of other options that were built.

**Problem.** Operators find unused indexes in `pg_stat_user_indexes`. The counts of one gateway would show an index as unused although another gateway's clients need it.

| Choice | Reason |
| --- | --- |
| Gateways count, not stores | A store sees hedges twice and hits of the hot cache never, and one scan reaches many stores. |
| A read adds to atomic counters once per fetcher | The cost does not grow with its rows. Writes count each row. |
| A query of the views calls the other gateways and sums their counts | No message is sent and nothing is logged while nobody reads them. Below cluster version 4, it has only its own gateway's counts. |
| Each minute, a gateway removes the counters of dropped indexes | Their memory would otherwise grow with each schema change. |

**Cost.** The counters were 0.4% of the gateway's [profile of point reads](point-reads.md). They are only in memory, so a gateway's restart loses its share.
[The manual](../../docs/clients.md) says what counts as a scan.
