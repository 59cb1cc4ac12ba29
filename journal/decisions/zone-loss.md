# The loss and return of a zone

## Problem

Losing the zone of meta's leader may cost three degraded seconds, writes included, and its return none. In `ordex bench zone-loss`, one run each under `peak`, the loss cost 2 (killed),
2 (paused), 2 (partitioned), 3 (outbound blocked) and 4 seconds (inbound blocked, with 1,427 dropped requests). Under `sale` the return cost 1 to 9.
A busy machine degraded nearly every second, so the causes were traced on the simulation's clock, where only protocol waits show.

| Cause | Change | Longest stall of a write in simulation, before | After |
| --- | --- | --- | --- |
| A leader that receives nothing sends heartbeats for 8 ticks, and only then do its followers count their 6 | It tells them when it steps down | Meta 1.5 s, a group 2.6 to 2.8 s | 0.8 to 1.0 s, and 1.4 to 1.8 s |
| After a transfer, gateways send decisions to the old leader, and a writer of the same row reports to meta only after 100 ms | The new leader asks meta about inherited transactions after 1, 3, 7, ... 255 ms | 117 to 125 ms in five of nine groups | 16 to 34 ms in 44 of 45, and once 186 ms |

The first guess for the return was the gateway's backoff; a trace showed that it found the new leader within 10 ms.
With the first notice, meta once still took 1.8 s, presumably since a last heartbeat arrived after it. Followers now apply the notice again at their next tick.

| Not built | Why |
| --- | --- |
| `MsgTimeoutNow` in place of a new message | The leader cannot know which follower is alive, and it skips the pre-vote. |
| Forwarding decisions from the old leader | It knows no successor during the election, and a dead one forwards nothing. |
| Shorter ticks in stores, toward one degraded second | Heartbeats are much of an idle store's cost, and stalls of busy machines would cause elections. |
| Aborting a silent gateway's transactions before 5 s | A pause of a gateway, or an election of meta, would then abort them. |

## Runs

The [results](../../docs/performance.md#loss-of-a-zone) meet the limit of three seconds in all 50 losses under `peak`. The return was free in only 19 of 50. All but two of the others
were degraded within its first two seconds, when the zone restarts or catches up on the cores and the disk that it shares with the rest. The simulation, where CPU is free, shows
no such stall after a partition. Separate machines are needed to tell whether sharing is the whole cause.
