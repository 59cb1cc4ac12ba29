# Nodes that are slow only part of the time

## Problem

A meta leader that was paused for 50 ms of every 100, as under a CPU quota, stayed leader and degraded every second. The rule compared
the median of seven pings, and half of the pings met no pause. A store with that fault kept its leaderships too. Gateways went back to reading
from it after each pause, so each pause delayed the reads of one hedge delay. The rule for disks needed eight slow fsyncs in a row.

## Options for leaders

Only the last was built.

| Option | Verdict |
| --- | --- |
| A high percentile of the round trips in place of the median | One long pause fills the window, and of equally noisy nodes one is always just above the threshold. |
| Each node reports how late its own timers fire | It misses a link that stalls. |
| Faster pings to a suspect | It meets more stalls because it is pinged more, and an overloaded machine gets more messages. |
| Each node counts the separate stalls of every peer, and tells one with far more than the others their duration as its round trip | Chosen. It needs no new message, and the rest of the rule stays. |

## Wrong guesses

- **The median was thought to be stable when all nodes stall.** In the simulated network, with every node stalled for 60 ms of about 100, it caused an election within two
  minutes in 17 of 80 runs, and with the count of stalls in 19 of 80. Now a peer that stalls about as often as the others is told its fastest sample: 0 of 120.
- **One follower with a steady disk was thought to show that only the leader's stalls.** The follower outside the committing majority syncs once a second, and missed the stalls
  of a fault that all disks had. A majority must now be steady.
- **The successor's two minutes** ([meta-overload](meta-overload.md)) also kept one that became slow 20 s later for an unrelated cause. They now apply only if it is slow within 15 s.
  Stalls that come from leading take longer to count, so a repetition makes both times five times as long.
- **One window of 30 s** compares a few seconds of the fault with 30 s of ordinary stalls. At 1,500 reads/s on a noisy machine, the handover took 8 s in one run.
  With a second window of 7.5 s it took 5, 5, 6 and 6 s. The table below predates that window.
- **Two of these rules ignored how long the stalls are.** A node is now told its fastest sample only if the total duration of its stalls is ordinary too,
  and a repetition extends a successor's time only while its round trip is below 100 ms.

## Measurements

Five meta members, four stores and the driver on four cores of a busy machine, at 800 reads/s. Each fault lasts 30 s. Three alternating runs each.

| Paused for 50 ms of every 100 | 923b2079 | New |
| --- | --- | --- |
| Meta's leader: degraded seconds | 30, 30, 30 | 5, 7, 6 |
| A store: groups that it still leads | 2, 2, 2 | 0, 0, 0 |
| A store: p99 of reads in the median second, ms | 11.3, 10.8, 10.2 | 4.9, 6.5, 7.0 |

The last row comes from the gateway's rule alone, since reads need no leader. In the model of 300 stores with ordinary stalls, that rule cost nothing:
after the first second, the p99 of `newest` was 45 to 50 ms with it and 47 to 50 without (one run of 10 s each).
