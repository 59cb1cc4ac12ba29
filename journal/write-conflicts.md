# Writers of one row

## Problem

`UPDATE hot SET n = n + 1 WHERE id = 1` through pgbench ran at about 30 commits/s with 16 clients, and at half the rate of inserts with one.

## Steps

Shared machine, 12 stores, 2 s runs, commits per second. Each step is against the one before, alternated.

| Step | Clients | Before | After |
| --- | --: | --- | --- |
| Sessions waiting for a lock no longer lengthen the write interval (one run) | 16 | 32 | 77 |
| A queued resolution is sent ahead of a prepare that writes the same prefix | 1 | 75, 136, 158 | 176, 317, 284 |
| A younger blocker gets 50 ms before it is aborted | 4 | 156, 142, 139 | 200, 293, 225 |
| | 16 | 74, 66, 76 | 146, 223, 203 |
| | 64 | 51, 45, 50 | 96, 146, 128 |

Resolutions wait 25 ms to share a log entry, so a client's next update met its own previous intent, and paid two more Raft rounds.

Plain wound-wait aborts a younger owner at once. A retry keeps its age, so nearly every waiter was older than the owner, and they undid each other's
work. Waiting first could starve the oldest writer, because the owner's commit makes it fail; after 24 failures it therefore aborts without waiting.

## Flushes of a large transaction

Only one flush is on the network at a time, while the next is sorted and a third is filled. With two in flight, a duplicate key in both could arrive in the
wrong order and pass as a repeated request. A flush is split into 1 MiB requests, which keeps even one group's log busy.
