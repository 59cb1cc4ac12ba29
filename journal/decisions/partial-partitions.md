# Outages with a healthy majority

## Problem

A gateway that could not reach a leader failed for as long as the cut lasted, because the leader's followers were content. With a
zone down, restarting a third meta member stopped the cluster. A store with 400 ms of delay kept its leaderships.

## Broken links

| Option | Verdict |
| --- | --- |
| Move the leadership | Not built. Two gateways can be cut off from different members, and then no leader suits both. |
| Followers forward requests | Not built. Each service needs its own forwarding, and meta calls gateways back on their connections. |
| A relay of bytes in the transport (chosen) | A caller only names a node that is in contact with the silent one. TLS stays end to end. |

A relay is used only if a handshake through it succeeds while a probe of the current path stays unanswered, so a paused or busy
node causes none.

## Slow leaders

Heartbeats cannot measure a store that leads nothing, so nodes ping each other. A process that runs for 30 of every 200 ms sends
only while it runs, so a link's time is the higher of both ends' medians. The first version resigned at once, and changed leaders
when the whole simulated network slowed down; a verdict must now hold for five rounds. Pinging every peer in every round cost
110 socket writes a second per store among 300. Now one is pinged per round, and all only while one looks slow.

## Meta's voters

Raft lets only a voter lead, but the best log can belong to a member whose last change removes it. The first plan was to skip that
member, since a majority plus one of the others answer. The model refuted it in seven steps: the member and a rolled-back leader can be
the only ones with the change before. So the source is added again by the epoch's first entry. With that rule, `-large` finds no
violation in 55, 19 and 13 million states, from five, four and three voters.

## Result

The longest time without a successful update of all groups, on either of two gateways, in one run of
`TestServiceContinuesWithAHealthyMajority` on a busy machine:

| Fault | Seconds |
| --- | --: |
| Meta's leader cut off from the gateways | 1.15 |
| The link between two zones down | 1.18 |
| A leading store cut off from the gateways | 0.91 |
| A zone down, and meta's leader restarted 5 s later | 0.37 |
| 400 ms of delay on a leading store | 0.91 |
| A leading store runs for 30 of every 200 ms | 0.38 |
