# Tests that failed by chance

**Problem.** CI failed once on unchanged code. A test that fails by chance hides real failures, so each needs its cause
found. Tests are never retried; only downloads are.

## Method

The whole suite ran in a loop on the newest commit, in rotating conditions.

| Condition | Runs | Failed |
| --- | --: | --: |
| All packages at once with `GOMAXPROCS=32`, on 4 cores | 13 | 2 |
| `-race` | 6 | 1 |
| Each test's process tree stopped for 0.1 to 1.2 s, about every 1.2 s | 9 | 0 |
| 2 cores with `-shuffle=on`, beside busy loops | 3 | 0 |
| Bursts of higher-priority work on every core | 2 | 0 |
| `.ci/run` from a clean checkout, on 4, 8 or 32 cores | 3 | 0 |

Stopping processes was expected to find short timeouts, and found none. Running all packages at once with more
threads than cores found the most, and is also among the fastest.

## Causes

| Failure | Cause and evidence | Fix |
| --- | --- | --- |
| `TestLocalClusterContract`: "address already in use" | The test took a resident size of 0 for an exit. In 40 of 40 kills the port was still bound then, and also when the main thread had become a zombie. The last thread closes the files. | The test waits for the last thread. Operators' scripts have the same race, so a starting node waits up to 5 s for its addresses and locks. |
| `TestExportOnOrdex`: heap above the limit | Heap profiles showed up to 11 MiB in the planner's background sample. During the idle measurement it instead hid up to 12 MiB of growth. | That case uses a gateway without sampling, with the same limit. It then measured at most 5.6 MiB in 16 runs. |
| Meta's tests: no groups after 30 s | Each mock store sent one heartbeat, which a leader's supervisor forgets if it starts later. A delay of 200 ms in the supervisor reproduced it. | The mock stores repeat it until there are groups. |
| Random schemas: 40001 in about 1 of 110 schemas | Not reproduced. `admin scatter` ran beside transactions, and aborts one that stays open for a second. | Transactions begin after the scatter; single statements still run beside it. Fault runs cover transactions during moves. |
| None seen | The store's tests closed an ephemeral port and bound it later. | They reserve their ports. |
| A fuzz run failed without a saved input | Go 1.26's fuzzer sometimes reports the end of `-fuzztime` as "context deadline exceeded": in 1 of 250 short runs of the transport's target, and in 2 of 250 of an empty target. The original output was lost. | None. CI runs only the seed inputs, and `-fuzztime 100000x` sets no deadline. |
| `TestRandomFaults` under `-race`: SIGSEGV in the runtime's `maybeRunChan` | In Go 1.26, all timers of a synctest bubble share one context of the race detector, and any thread that selects on a due timer uses it without a lock. Read from the runtime's source; seen once. | Under `-race`, the two large simulations run on one processor, with all their seeds. |
| `TestExportOnOrdex` again: 16 and 18 MiB against 12 | Sampling had been turned back on for that case when samples were charged to the pool. They are still outside the export's budget. | No sampling there. At most 9.0 MiB in 8 runs. |
| `TestUncachedKeyCostsOneDeviceRead` under `-race`: 101 of 150 reads | A long request ends at a time limit, so the length of its reply depends on the machine's speed. | The fixture lifts the time limits; the tests of the limit set their own. |
| A deferred reply left early, in at least 10 of 30 runs under load | The goroutine that wrote the previous reply was still flushing, and sends whatever is appended meanwhile. | The test warms the cache on another connection. 0 of 40. |
| `TestClustersRefuseEachOther`: only "peer is unavailable" | The dial failed before the call was appended, and that path dropped the reason. | The transport returns the dial's error. 0 of 500. |
| The first interleaving: a waiter missing from `pg_locks`, or overtaken, in 2 of 10 runs | Timing each step showed that a new meta leader delayed `pg_locks` by 1.1 s. Waiters renew their requests every second, and leave the queue for that round trip. | The test lets the delay pass before the first scenario. The gap remains: it affects only order and visibility. |
| Fault runs: no recovery within 2 minutes, twice | Probably starvation: nine clusters ran at once, at load averages of 300 and 470 on 32 cores. The same tests passed on 2 cores. | At most six run at once, and `scripts/test` runs one package per four cores. Packages that are only clients of an ordinary build are not run under `-race`. |
| `TestAgainstPostgres/Pages`: 57,192 keys against 50,100 | The plan showed a hedge in each scan, and the keys of both replies can count. | Tests that bound keys set a hedge delay of a minute. |
| 50 subqueries took 9 round trips against 8 | With the stores paused for 15 ms at a time, 110 executions took 7 to 10, with or without hedges. The count depends on the stores' speed. | The bound on a cluster is 20. The executor's test keeps 8, on simulated storage. |
| `TestBlockReportsTheLossOfItsFirstClaim` got a job instead of 40001, at a load average of 400 | SIGSTOP takes effect only once its thread is scheduled, so the gateway resolved the deadlock first. A pause that is 300 ms late gave the same result. | The test waits until the gateway has stopped. |
| None seen | Property tests drew new cases in each run (5,000 per property passed), and MinIO bound a port that had been released. | A fixed seed, and a reserved port. |
| `TestExportOnOrdex` a third time: 12.7 MiB against 12 | The test read the allocated bytes after a collection, while the export still ran and made garbage. In one sample that was 1.5 MiB more than the collection had found live. d01c3c0 failed 1 of 10 runs with 12.1. | It takes the live bytes from the heap's goal, with the same limit. At most 10.8 MiB in 20 runs, against 11.5 in 20 before. |
| `TestFailoverAfterACommitRefusesNoTime`: an ambiguous time, in CI and in 5 of 200 runs | A log of meta's entries showed that the crash had interrupted a commit of the garbage collector. With that excluded, 5 of 3,300 runs failed. In the one with a log of the network, a simulated delay of 69 ms had held the entry with the samples until the crash. Both refusals are correct. | The test commits just after the collector, on a network without outliers. It fails in 20 of 20 runs if the samples are sent after 100 ms. |
| `TestRecoveryWaitsForTheSuccessorsOfAReplacedQuorum`: no repair within 90 s, twice in 16 runs | It waited for 7 live stores and no under-replicated group, and then killed a group's third store before any repair. In one log, the two silent stores were new ones before their first heartbeat. In the other, meta had just missed the paused ones; by the constants, an idle group's leader takes up to 3.6 s, and meta 3 s. | It and two other tests wait until exactly the lost stores are silent and have no replica. |
| `TestRecoveryWaitsForTheSuccessorsOfTwoReplacedReplicas` needed no confirmation, with stores that start up to 3 s late | The repair began before a new store ran, and chose an old one, which later answered with all entries. | The new stores start before the kill. |
| The same test with a random delay: group 7 stayed unreachable, once | Placement creates a group 5 s after new stores have joined, about when the test lost meta. No store had an entry of it, so the recovery awaited it. | The three tests of replaced stores first wait until placement has settled. |
| `TestUpgradeWaitsForEveryNodeAndThenRefusesOldBuilds`: the upgrade ignored a paused process, in 1 of about 80 runs | A member sends its hello before it lists the connection, and the test took the hello as proof. A delay between the two gave the same failure in 4 of 4 runs. | The test also waits for the answer to a ping. 0 of 4 with the delay, and 0 of 200 without. |
| `TestStoreStaysWithinItsLimitWithFullCacheAndBulkUpdate`: 203 MiB against 200, in 1 of 14 runs | The store [checked its size only after collections](../bugs/queued-memtables-exceed-store-memory.md), and its memtables grew between two. | It also checks after each MiB of writes. The test is unchanged. |
| `TestLogFileOfADiscardedHistoryIsNotAdopted`: no error, in 2 of 275 runs | The restarted cluster repeated the file's commits within the second of that file, and the archiver compared whole seconds. With the file at the start of a second, 80 of 80 runs failed. | [The archiver compares at 250 µs](../bugs/archive-adopted-discarded-log-file-within-its-second.md). The test is unchanged. |
| None seen, but "idle transactions" reached 250 of 256 MiB | [Flushes allocated more than they needed](../bugs/concurrent-large-inserts-approach-gateway-memory-limit.md). | They allocate less. At most 238 MiB in 44 runs, with the test unchanged. |

## Failures without a change

One run of the suite on c0ea7ba0 shared 32 cores with other tests, at load averages of 400 to 600.

| Failure | What is known |
| --- | --- |
| `TestCheckDoesNotTakeTheRangesOfAnExpiredSnapshotForEmpty`: 72000 | Its setup creates 20 indexes in one transaction, under a `--max-snapshot-age` of 5 s. |
| `TestRollingUpgradeIsReversibleUntilItIsActivated` from 0.3: a writer committed nothing for two minutes after `admin upgrade` | Unexplained. 20 further runs passed at load averages of 140 to 250. |
| The tests of `tools/dump` were killed | The kernel logged no lack of memory. Another test run may have signalled a reused process ID. |
