# The cost of an idle store

**Problem.** Of the 13 to 15 cores that [300 stores on one machine](pacing.md#300-stores-on-one-32-core-machine) used, 4.2 were independent of the reads.

With 45 idle stores, 45% of a store's profile was the Go scheduler, and no periodic task exceeded 10%. An execution trace counted about
35 timer expirations a second from ten unrelated loops, and 13 arrivals of messages. Each took four or five context switches.
The guess that the heartbeat to meta was expensive was wrong: it is 5%.

**Change.** Seven of the loops now round their deadlines to the instants of the Raft ticker, every 200 ms (`internal/base/wait/aligned.go`).
A refused compaction is offered a turn every 200 ms instead of 100. Two clusters of 45 stores ran side by side, at a load average
of 185, which inflates the CPU time. These are three samples of about 4 s, per store:

| | CPU, ms a second | Voluntary context switches a second |
| --- | --- | --- |
| Independent timers | 10.9, 10.6, 10.2 | 211, 217, 214 |
| Six loops aligned | 7.2, 7.1, 7.3 | 105, 110, 107 |

The seventh, the merge planner, was aligned afterwards. Extrapolated to 300 stores the gain is 1.0 to 1.3 cores; that size was not run again.

**Not changed.** The instants follow each process's own ticker and not the wall clock, so that stores on one machine do not wake
together. Pings must have a random phase, and with their answers are now over half of the remaining wake-ups. Sending fewer would
delay the detection of a slow node.
