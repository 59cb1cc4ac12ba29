# Charging all of a gateway's memory

**Problem.** Only operators, write buffers and texts over 16 KiB drew on the pool. Six reported workloads exceeded `--memory-limit`, and
idle transactions made every page fail. Writing more triggers before any fix (`internal/testing/memorylimit`) found worse ones. The table
has the peak resident size in MiB under a limit of 256, one run each on a busy machine. Much of the second column is garbage, which the
runtime keeps until it nears its own limit.

| Trigger | Before | After | Cause and change |
| --- | --: | --: | --- |
| `concat` of 100 large values | 6,349 | 127 | Only the result was limited. Held operands now add up, and a function reserves before it builds. |
| Nested comparisons of large values | 5,542 | 158 | The same |
| Large values in 40 subqueries; in 100 clients | 1,419; 505 | 164; 227 | The same |
| `unnest` of 4 million elements | 1,611 | 93 | A packed element of 1 byte became 16. It now iterates. |
| Catalog queries, 5,000 tables | 3,200 | 227 | [Virtual tables](system-catalogs.md) |
| `PREPARE` with folded constants | 1,972 | 148 | 22 bytes of text folded to 1 MB. A fold may no longer outgrow its operands. |
| 1,000 distinct `INSERT`s | 1,363 | 127 | Parsing is charged by token, 8 threads at most are in C, and glibc has 4 arenas |
| `WITH` queries that double | 1,057 | 158 | The binder reserves as it goes |
| Stalled readers of large rows; of `COPY`; after a timeout | 702; 745; 636 | 117; 127; 145 | The encoded row and its unsent rest are charged until written |
| Counted repetitions in regular expressions | 685 | 69 | Their size is estimated before they are compiled |
| Settings saved by savepoints | 609 | 180 | Session state is charged |
| 51,200 prepared statements; long ones | 369; 509 | 184; 181 | See below |
| Idle after a 3 MB literal | 363 | 144 | A reused parameter pointed into the text |

**Prepared statements.** Charging each session for the plans that it keeps would count a shared plan 10,000 times. Looking the text up
at each execution would put a scan and a mutex on every page. A statement now has a weak pointer into the plan cache, and parses again
if the entry was collected. The cache's own estimates were half of the heap for some statements; a test now compares them.

**Lock-out.** The pool was a FIFO semaphore, so one large waiter blocked all small reservations. A separate pool for pages would fail
them whenever they outgrew it. Instead each use has a ceiling on the one counter. A result counts as waiting for its client only if
the socket blocks or it passes 1 MiB; the earlier rule of 32 KiB refused ordinary pages when the pool was full.

**What went wrong.**
- Statements that grow in steps waited for each other, a second per step: 100 expanding queries took 65 s to fail. Refusing a holder at once when
  waiters hold 3/8 of the pool cut that to 8 s.
- Eleven idle transactions reserved 58 MiB for a live heap of 12. Their buffers had been flushed, but a reservation could only grow.
- Running the triggers in another order gave 1,084 MiB: each of 200 sessions decoded a new catalog version for itself.
- One run reached 255 MiB, because the runtime overshoots its limit on a starved machine. Its limit is now a tenth lower.

**The price.** At 256 MiB only 54 to 299 of the 1,000 inserts succeed; the others get 53000.
