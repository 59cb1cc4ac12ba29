# SQL and power loss in the simulation

**Problem.** A new transaction protocol needs thousands of runs that combine SQL with faults. A fault run of real processes takes over
half a minute on several cores. The simulation was cheap, but had two seeds, no SQL under faults, and only graceful stops. The 26 invariants
existed only as prose.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Power loss | `--drop-unsynced-writes`, as in fault runs | It relies on SIGKILL, replaces a global, and never loses a directory change. |
| | **Pebble's crashable `MemFS`, one per node** | Chosen. The log, the delta and segments already took a `vfs.FS`, so only the store's identity had to be rewritten. Device reads are unchanged. |
| Kill | Stop the node's goroutines | Go cannot. |
| | **Detach its network, copy its disk, then cancel it** | Chosen. The dead process shuts down on files that nobody reads. In the other order, it could acknowledge a sync that the copy lacks. |
| SQL | pgwire and a driver | pgwire reads raw descriptors, and waiting for one stops the simulated clock. |
| | **`session.Session`, driven as pgwire does** | Chosen. |
| Seeds | All in one process | A failed assertion ends them all, and pooled channels cross from one bubble to the next. |
| | **One process per seed** | Chosen. |
| Replay | Control the scheduler | Not tried. One seed at `GOMAXPROCS=1` had given 479, 458 and 470 commits. Every run writes a full trace instead. Profile labels, which goroutines inherit, name the node of each log line. |
| Checking | Search a recorded history, as Elle does | Not built. Each transaction stores its ID, so a snapshot is checked as it arrives, and the trace ends at the violation. `SERIALIZABLE` will need more. |
| Assertions | Local conditions only | Most repeat the line above them. I1 to I7 relate several nodes. |
| | **Facts that the nodes of one process share** | Chosen. A store checks a read against meta's required position, not the request's. |

A seed costs 2.5 s of CPU on average and 8.8 s at most (2,000 seeds, with assertions, on a busy AMD EPYC virtual machine). 24 sampled seeds had on average
5,300 requests, 640 commits, 21 faults and 2.8 re-formations of groups.

## Planted bugs

All are in one build. The table has the number of seeds until each was found, with the workloads and faults that concern it, in one run of each kind.

| Bug | Clients alone | With assertions |
| --- | --: | --- |
| Meta acknowledges before the sync | 1 | 1 (P5, before any power loss) |
| A deposed leader's snapshot is not confirmed | 1 | 5 (I1) |
| A lagging replica answers | 1 | 1 (I3) |
| A repeated commit is refused | 1 | Found by a client |
| A transaction commits after losing its locks | 1 | Found (I6) |
| A late prepare is accepted after its undo | 8 | Found by a client |
| A write ignores a newer version | 1 | Found by a client |
| A move misses the writes during its copy | 1 | Found by a client |

## What it found

- At `REPEATABLE READ`, `FOR KEY SHARE` of 0.3 accepts a row that was deleted and inserted again after the snapshot, and returns the deleted one.
  PostgreSQL 18 gives 40001. 18 of the first 60 seeds showed it.
- A store that shut down could answer a job's call with "meta client is closed", which failed `CREATE INDEX`. One seed in about 3,300 showed it.
  A test that stopped stores during real index builds failed in only 1 of 10 runs, since the reply races with the closing of the connection. One with 500 pending calls failed in 10 of 10.

## Wrong guesses

- The servers were expected to run unchanged. But `synctest` does not count a wait for a `sync.Mutex` as idle, so the clock stops if the holder sleeps.
  4 of the first 60 seeds hung in the store's pacer, and later ones in a repeated index build, a membership change and the admin client.
  The servers' three are now `wait.Mutex`, each admin command has its own client, and a watchdog prints the goroutines.
- For the same reason only syncs of the Raft log take time: Pebble syncs under its mutex while it closes. Flushes and checkpoints therefore take no time,
  and no timed fault can interrupt one. `power_loss_in_write` counts file operations instead.
- Repeated requests need no duplicated frames, which TCP never delivers. Breaking a connection after a request has arrived makes its sender repeat it.
  Breaking only the sender's end lets the first copy arrive last.
