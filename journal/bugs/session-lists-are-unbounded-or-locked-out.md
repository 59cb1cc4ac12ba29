# Lists of sessions were unbounded in meta, and could be refused for good in a gateway

- **Found by** reading, in an independent review (a model). Neither was reproduced on real processes.
- **Causes.** Meta relayed any number of requests for `pg_stat_activity` at once. A gateway reserved the size of its latest list before it built another, so a size that no longer fitted was never replaced.
- **Fix.** Meta relays 16 lists at a time, and signals without a limit. A size that is older than 5 s refuses no scan.
- **Tests.** `TestRelayLimitsConcurrentLists` in `meta`, and `TestOnlyARecentListSizeRefusesAScan` in `pgcatalog`.
- **Cost.** While a gateway is silent, meta relays 8 lists a second. Every 5 s a gateway that lacks memory can build up to 8 lists without a reservation.
