# Ownership as a route version

## Problem

A group must refuse reads and prepares for keys that it no longer owns (I3, I8). With 400,000 ranges, the way it knows
them decides what a split, a merge and `CREATE TABLE` cost.

## Options

Neither was measured against the other; the second was chosen by counting log entries.

1. **Each group logs the spans that it owns, with an epoch for each.** Every split, merge and new table then needs an
   entry in a group as well as in meta, and the two can disagree after a crash. Each read searches some thousands of spans.
2. **One number for each group.** A request carries the meta timestamp of the range map that routed it. When a move ends,
   the source raises its minimum route version to the timestamp of the switch, in the entry that deletes the keys.

## Choice

The second. Any map at or after the group's last release routes only keys that the group has, so one comparison replaces
the search, and splits and merges touch only meta. A range that moves away and back is safe, since the first release
already refuses the older routes.

Between the switch and the release, the source still answers old routes. That is right: an old route implies a snapshot
before the switch (I2), and the keys were frozen by then.

The price is that a release refuses old routes for all of the group's keys. Gateways refresh their map with every snapshot,
so only requests in flight are repeated.

## Details that were not obvious

- The remainder of a move is a list that the source appends to while the move is open. Finding it by scanning would make
  the freeze as long as the copy.
- A freeze that refused every prepare would make a transaction wait for the move while the move waits for its intents.
  Transactions that already have intents in the spans may therefore continue, and the freeze is complete when none is left.
- GC skips the keys of open moves. Otherwise the destination could collect a tombstone, and a repeated import could then
  restore the version beneath it.
- A release first dropped all of the group's cached rows. A scatter of 1,013 ranges under `peak` then took p99 from 30 ms
  to over 1 s. Released keys are unreachable, so now only a range that comes back drops them. With that and with paced
  compactions, a similar scatter on 6 stores had a p99 of 47 to 61 ms; the two changes were not measured apart.
