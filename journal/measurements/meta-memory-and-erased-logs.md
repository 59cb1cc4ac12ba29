# Meta's memory, and Raft logs after an erasure

Two suspicions were tested on `ordex local` with five meta members. Neither showed a bug.

## Can plain use exhaust meta's memory?

Meta has no `--memory-limit`. The table has the largest resident size of a member, from one run each. An idle member has 57 MiB.

| Load | MiB | What bounds it |
| --- | --: | --- |
| 500,000 row locks, and 1,500 idle sessions | 61 | Meta stores neither. |
| 1,500 of those sessions wait for rows | 76 | The gateways' connections |
| 51,300 advisory locks | 76 | 100,000 locks |
| 655,000 commits beside an open writer at `REPEATABLE READ` | 117 | The size was still rising. Of a live heap of 39 MB, 24 were the feed's log, which is bounded, and 5 were commit records. |
| 10,000 tables of 21 columns | 150 | 256 MiB of definitions |
| 8,903 views of 30 kB, after which the next gave 54000 | 1,543 | The same |
| 875 replacements of one of those views | 1,718 | 128 MiB of history |

Only a catalog near its limit needs much memory, so the deployment guide now gives that figure.

## Does erased data remain in the Raft logs?

Six runs wrote marked keys and values to four stores: deleted, replaced, dropped, rolled back, undone by a savepoint, locked, awaited, and moved.
One store and one meta member were down during the deletion. The runs varied the size of log segments, a logical slot, a concurrent writer, and a
restart during `admin erase`. Before it, 9 to 33 log files had a mark. After it, no data or log file of a store or a member had one.
In one run the restart made the command fail, with the name of the store, and the second attempt succeeded.

The search was for plain bytes, which logs hold. It would miss a compressed copy in a segment file.
