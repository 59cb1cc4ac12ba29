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
