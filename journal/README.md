# Journal

The journal records why Ordex is built as it is. An entry describes the code of its day; the [manual](../README.md#documentation) describes the current code.

| Directory | One file for each |
| --- | --- |
| [decisions](decisions) | Design decision: the problem, every option that was tried with its numbers, and the reason for the choice |
| [measurements](measurements) | Series of runs, with its method and every result |
| [bugs](bugs) | Bug, named after its symptom, with its cause and the cost of its fix |

Start with [the executor](decisions/executor.md), [snapshots](decisions/snapshot-confirmation.md), [intents](decisions/intents.md),
[route versions](decisions/route-version.md), [segments](decisions/segment-format.md) and [pacing](decisions/pacing.md). The other decisions build on them.

## Decisions

### Executor and plans

- [The executor: one goroutine, one lookup operator](decisions/executor.md)
- [No round trip per row, and plans that compete](decisions/continuations.md)
- [Competing plans](decisions/competing-plans.md)
- [Choosing plans](decisions/plan-search.md)
- [A plan cache for SQL with literals](decisions/plan-cache.md)
- [Statistics without ANALYZE, and plans that depend on values](decisions/statistics.md)
- [Intersecting two indexes](decisions/index-intersection.md)
- [Scanning a key range instead of fetching rows](decisions/key-range-scans.md)
- [Partial aggregates in the stores](decisions/partial-aggregates.md)
- [The export, and queries on whole tables](decisions/export.md)
- [Reports](decisions/reports.md)
- [Scans by column](decisions/column-scans.md)
- [Spilling, key order and workers](decisions/spilling.md)
- [Redundant joins](decisions/redundant-joins.md)

### The gateway's read path

- [Confirming a snapshot with one round trip](decisions/snapshot-confirmation.md)
- [Reading while the snapshot call is in flight](decisions/snapshot-overlap.md)
- [Ownership as a route version](decisions/route-version.md)
- [Which replica serves a read](decisions/replica-choice.md)
- [Pacing reads and writes](decisions/pacing.md)
- [Keeping a gateway's rotation near one zone](decisions/read-cover.md)
- [Hedging and slow stores](decisions/hedging.md)
- [The gateway's hot cache](decisions/gateway-cache.md)
- [Transport: what a message costs](decisions/transport.md)
- [The client socket path](decisions/client-socket.md)
- [The fixed cost of a small prepared statement](decisions/small-statements.md)
- [How many processors a process runs](decisions/processors.md)
- [The partition of caches between replicas](decisions/cache-partition.md)
- [What a cached page costs the gateway](decisions/cached-pages.md)
- [What a read costs a wide cluster](decisions/wide-cluster-cost.md)
- [The fixed cost of a statement](decisions/point-reads.md)

### Overload and memory

- [Overload and stalled clients at the gateway](decisions/overload.md)
- [Moving clients off a slow gateway](decisions/client-balancing.md)
- [Charging all of a gateway's memory](decisions/gateway-memory.md)
- [Holding a store to its memory limit](decisions/store-memory.md)
- [Wide rows within a store's limits](decisions/wide-rows.md)
- [An undersized meta](decisions/meta-overload.md)
- [Keeping a store alive on a full disk](decisions/disk-reserve.md)
- [Pacing bulk work](decisions/bulk-pacing.md)

### Storage

- [Values, keys and their codecs](decisions/value-formats.md)
- [The segment format](decisions/segment-format.md)
- [Reading pages from the device](decisions/device-reads.md)
- [The row cache](decisions/row-cache.md)
- [Merging the delta into segments](decisions/merges.md)
- [The read tail of a one-core store](decisions/store-latency.md)
- [The latency tail on one-core stores](decisions/fleet-tail.md)
- [The cost of an idle store](decisions/idle-cost.md)
- [Damaged files, checks and erasure](decisions/damage.md)
- [Erasing values from meta, and bounding the waits of an erasure](decisions/erasure-in-meta.md)
- [Bulk jobs: build each segment once, outside the log](decisions/bulk-import.md)
- [Bulk loading](decisions/bulk-load.md)
- [Dense stores](decisions/dense-stores.md)
- [Deferring compactions across a restart](decisions/compactions-after-restart.md)

### Transactions

- [Intents and the cost of a write](decisions/intents.md)
- [Writers of one row](decisions/write-conflicts.md)
- [Row locks in the leader's memory, and writes deferred until COMMIT](decisions/deferred-writes.md)
- [Wake-ups, exchanges and fsyncs per commit](decisions/write-cost.md)
- [The two rounds of a commit](decisions/commit-rounds.md)
- [Savepoints](decisions/savepoints.md)
- [One lock for tables and sequences](decisions/object-locks.md)
- [Foreign keys](decisions/foreign-keys.md)
- [Forgetting commit records without a call](decisions/forgetting-commit-records.md)
- [Checkouts on many cores](decisions/checkout-throughput.md)
- [Escrow columns](decisions/escrow.md)
- [Large writes](decisions/large-writes.md)
- [A watermark for records, and reads of the past](decisions/record-watermark.md)
- [SERIALIZABLE](decisions/serializable.md)
- [Queues with SKIP LOCKED](decisions/queues.md)

### Replication and placement

- [The CPU cost of a replicated write](decisions/replication-rounds.md)
- [How a replica restarts](decisions/replica-restart.md)
- [Outages with a healthy majority](decisions/partial-partitions.md)
- [Nodes that are slow only part of the time](decisions/intermittent-slowness.md)
- [Where replicas go](decisions/replica-placement.md)
- [Placing ranges](decisions/range-placement.md)
- [Hash buckets](decisions/hash-buckets.md)
- [Running only at the last two cluster versions](decisions/oldest-cluster-version.md)
- [Growing, shrinking and spreading load in seconds](decisions/elasticity.md)
- [The loss and return of a zone](decisions/zone-loss.md)
- [Meta with a bare majority after restarts](decisions/meta-majority.md)

### Recovery

- [The change log and continuous backup](decisions/change-log.md)
- [Continuing after a lost quorum](decisions/forced-recovery.md)
- [Publishing through logical replication](decisions/logical-replication-publisher.md)
- [Events instead of net effects](decisions/logical-replication-events.md)
- [Live migration from PostgreSQL](decisions/migration.md)

### Schemas and SQL

- [Transactional schema changes](decisions/transactional-schema-changes.md)
- [Schemas, sequences, views and roles](decisions/catalog-objects.md)
- [Definitions are SQL with references](decisions/bound-definitions.md)
- [Partial and expression indexes, enums and char(n)](decisions/computed-indexes.md)
- [System catalogs](decisions/system-catalogs.md)
- [`regclass` and the like are types, with OIDs as values](decisions/identifier-types.md)
- [Migrations, windows, recursion and JSON](decisions/frameworks.md)
- [SQL for migrations and archiving](decisions/application-sql.md)
- [Text search and GIN](decisions/text-search.md)

### Monitoring

- [Alerts from the view of meta's leader](decisions/alerts.md)
- [Counting the use of tables and indexes](decisions/usage-counters.md)

### Testing

- [Verifying every answer without storing the data](decisions/verifying-driver.md)
- [Checking the promises under faults](decisions/fault-injection.md)
- [SQL and power loss in the simulation](decisions/simulation.md)
- [What the fault runs missed](decisions/fault-run-coverage.md)
- [Finding wrong answers by comparison with PostgreSQL](decisions/postgres-comparison.md)
- [Random nested queries on large tables](decisions/nested-random-queries.md)
- [Random schemas test backups and dumps](decisions/random-restores.md)
- [Tests that failed by chance](decisions/flaky-tests.md)

## Measurements

- [Where the time goes](measurements/where-the-time-goes.md)
- [The baseline](measurements/baseline.md)
- [Measuring and closing the gap to PostgreSQL](measurements/performance.md)
- [One-machine figures from before segment files](measurements/released-figures.md)
- [Cached pages and writes after segment files](measurements/cached-cost.md)
- [The cost of `peak` from disk](measurements/peak-from-disk.md)
- [What the fixes after d01c3c0 cost the main job](measurements/cost-of-fixes.md)
- [What the fixes after 0.4 cost](measurements/cost-of-version-5-fixes.md)
- [Each query on the other schemas](measurements/other-schemas.md)
- [From 30 machines to 300](measurements/fleet.md)
- [Twenty billion orders on 300 stores](measurements/full-size.md)
- [Update-heavy soaks](measurements/soak.md)
- [Fault runs of version 5](measurements/version-5-fault-runs.md)
- [Leads that showed no bug](measurements/leads-without-a-bug.md)
- [Independent check of the promises](measurements/independent-check.md)
- [Independent check of escrow and SERIALIZABLE](measurements/escrow-and-serializable-check.md)
- [Independent check of version 4](measurements/version-4-check.md)
- [Rehearsing the sale on machines](measurements/sale-rehearsal.md)
- [The scale model where a row cache helps less](measurements/scale-model.md)
- [Where the CPU of a small write goes](measurements/small-write-profile.md)
- [Version 4 on one idle machine](measurements/version-4.md)
- [Meta's memory, and Raft logs after an erasure](measurements/meta-memory-and-erased-logs.md)
