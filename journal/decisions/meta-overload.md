# An undersized meta

## Problem

With two members per one-core machine, 300 stores and 91 gateways, meta had 45 terms in 4 minutes and never settled. Two feedback loops were reproduced.

1. **The leader is slow because it leads.** It resigned to a faster follower or timed out, and its successor did the same. In a simulation that
   delays whichever member leads by up to 1.5 s, there were 33 leaders in 100 steps of a second.
2. **Clients took the delay for a broken link.** Each dialed the leader through all four followers twice a second, and closed its connections at each
   change of path. With 120 stores, 30 gateways and members at nice 17 beside busy loops, one run had 484 switches to a relay, and in 46 s
   22 changes of the stores' liveness.

The guess that each election resent the routing state was wrong: every member keeps the log of changes. The 0.2 to 1.4 GB that the members had sent were not reproduced.

## Decisions

- The successor of a slow leader does not resign for its latency for two minutes.
- Meta's timeouts grow by four times the leader's median latency, up to 1.5 s. A healthy leader adds nothing, so its failover is as fast as before.
  A backoff by the number of recent terms would also slow the failovers of unrelated faults.
- A follower whose own pings the leader has answered late says so, and is then not tried as a relay.

The simulation now has at most two leaders; the first two changes were not measured apart. The same cluster had 3 switches to a relay, and no
change of liveness or of leader (one run).

Suspending repair while the leader is slow was rejected: a meta that is always slow would never re-form a group.
