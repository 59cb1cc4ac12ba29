# A watermark for records, and reads of the past

## Problem

Meta kept every commit record after the oldest snapshot. At 45,000 commits a second, one open snapshot took a member from 0.8 to 4.8 GiB,
and failed with 72000 after 231 s. Retaining history for `ordex.read_time` would have been such a snapshot all the time.

## Options

1. **Writers pin the records, and readers do not.** Every status keeps its meaning. But a long `COPY`, an index build in a transaction or an idle
   writer would still grow meta, and would still need an expiry by count. Not built.
2. **A commit names the timestamp at which it was first sent.** That bounds its repetitions, so no open transaction pins a record. The price is that a forgotten commit
   looks pending, and can be "aborted". Chosen.

For a reader that meets the intent of a forgotten commit, the gateway could retry with new required positions. That would change the read protocol, and each caller of a
bulk scan. The store gets the positions with the status instead, in the one place that asks meta.

Three things were missing from the first plan. An abort record is as ambiguous as no record, since a deposed leader's sweep can abort a forgotten commit. A late prepare of a
forgotten transaction would have blocked its key for as long as its gateway had any older snapshot, so heartbeats now list the open transactions. And a long writer held back its groups'
reports through its snapshot, so they now use the last timestamp at which it was known to be pending.

`BenchmarkCommitsBesideASnapshot`, with five members, three stores and the clients on four cores of an overloaded machine. None reached the offered 100,000 a second.

| Delay, and interval of collections | Commits | Per second | Peak MiB of a member |
| --- | --: | --: | --: |
| 2 s, 1 s | 3 million | 60,900 | 580 |
| 2 s, 1 s | 2.5 million | 61,000 | 577 |
| 1 s, 0.5 s (chosen) | 12 million | 46,100 | 406 |

In the second run, 657,000 records were half of a live heap of 192 MB. Pointer-free chunks were therefore not built.

## The default retention

It was to be the longest that costs pages, hot rows and queues under 3%. `TestRetentionCost` ran three times, at 20 writes and reads a simulated second.
The cells have keys read, and ms of the whole cluster's CPU, per iteration.

| Retention | Pages | Hot row | Queue |
| --- | --- | --- | --- |
| None beyond `--gc-delay` of 10 s | 20.5; 0.95–0.99 | 20.5; 1.03–1.08 | 756; 1.14–1.28 |
| 15 s | 20.5; 0.96–0.99 | 20.5; 0.73–1.16 | 925; 1.13–1.28 |
| 30 s | 20.5; 1.03–1.14 | 20.5; 0.95–1.04 | 1,242; 1.30–1.48 |
| 2 min | 20.4; 0.97–1.06 | 20.6; 0.82–1.07 | 3,069; 1.87–1.94 |

The CPU times are too noisy to resolve 3%, but a queue's keys rise by 22% at 15 s already, so the default adds nothing to `--gc-delay`. A longer default needs scans that skip
runs of deleted keys. An earlier attempt used real processes and a `--gc-delay` of 10, 30 and 120 s, on a machine that was too loaded to keep the queue's rate.
Its stores used 4.5–5.4, 4.0–5.8 and 6.9–9.3 ms per transaction for a queue, and 2.0–2.3 for a hot row at every delay.

## Privileges

Checking each access against the present catalog is not enough: the planner checks a view's owner against the catalog of the plan, so a view would have restored a revoked privilege.
The earlier catalog gets the present roles, owners and grants instead.
