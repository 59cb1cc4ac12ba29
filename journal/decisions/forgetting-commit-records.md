# Forgetting commit records without a call

## Problem

Meta may drop a commit record only when no reader can meet one of its intents (I5). At 3,000 commits a second, records
that are never dropped add about 1 GB an hour (an estimate, at 100 bytes each).

## Options

1. **The gateway reports each resolved transaction.** That is a second log record per transaction, and it fails for exactly
   the transactions of a dead gateway, so meta would need a sweeper that calls the groups as well. Not built.
2. **One floor for the whole cluster.** Simple, but one unavailable group would keep every record. Not built.
3. **A floor for each group, from heartbeats.** A group's leader reports its applied position and the oldest snapshot that
   has an intent. If the position covers what was required at timestamp T, every commit up to the lesser of T and that
   snapshot is resolved there. One log entry every 2.5 s records this for all groups.

## Choice

The third. It has no cost per transaction, and a dead gateway is not a special case. Two details came from reasoning about
a busy group. Its required position can stay ahead of every report, so the leader compares reports with an earlier one.
And if each report moved the timestamp that the watermark must pass, the watermark would never pass it, so only one
resolution waits at a time.

With `peak` at 150 write transactions a second, meta held 1,800 to 4,200 records over 50 s, and none 20 s after the load.

## What it does not solve

A pinned snapshot keeps all later records. Readers route with the newest required positions, so in principle records could
be dropped by age alone. But then "no record" would no longer tell an old, running transaction from a forgotten one, and
a repeated commit could get a second answer. Instead a pin expired after 10 million timestamps, until the [record watermark](record-watermark.md).

A forgotten record is reported as `EXPIRED`, not `ABORTED`. A store may remove such an intent, but must not remember the
status for readers: a paused reader with an old view of the store could otherwise miss a committed write.
