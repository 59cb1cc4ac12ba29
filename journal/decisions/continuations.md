# No round trip per row, and plans that compete

**Problem.** The last returned order of each of 50 customers took 381 batches. In one pipeline, the fetch cannot see the second customer's
entries until the first one's `LIMIT` is met. Competing plans inside a subquery would have had the same fault.

| Option | Verdict |
| --- | --- |
| Larger first pages, learned across executions | Existed. It helps only later executions, and only if whole spans fit. |
| Run all rows with a cap per span, and repeat the unfinished ones with a larger cap | Not built. It needs a new event in every operator, and restarting competing plans costs 7 to 8 times the best one. |
| A goroutine per outer row | Not built. It breaks the single owner of the budget, and sends a request per row. |
| Operators per outer row on the same goroutine, with shared batches (chosen) | One mechanism for top N, `EXISTS`, merges, memoizing and competing plans. Nothing is read twice. |

The query now takes 7 round trips on its first execution, with up to 300 orders to examine per customer. Doubling from one row would
take 18, so pages grow 4, 32, 128, 512, and from the third on the index page travels with the previous fetch. The first run on real
stores took 10: a shared batch passed a store's work limit, and generous byte caps filled the read-ahead. Batches now end at 2,048 keys.

**Cost.** A task takes 8 to 30 µs of gateway CPU on a busy machine, mostly cache misses, against about 1 µs for a row of a plain join. An `EXISTS`
with a correlated filter over a whole table therefore takes 5 times PostgreSQL's CPU. Steps whose stop is predictable stay in one pipeline.

**Joins and merges** needed no tasks. A partial reply moves to its position's backlog, so that the span continues beside the head. In the
executor's test storage, 200 spans across ranges take 6 round trips, and a merge of 19,000 spans takes 10 batches for its first rows. The
first version gave a merged span one spare reply, and took 503 round trips for 500 disjoint spans; the others now continue as deep as the
starved one has.

**Discarded read-ahead.** A growing hash table discarded all read-ahead at each step, which then took the memory again: 21 million keys for
230,000 orders. Read-ahead is now a share of what tables leave, and unused capacity is returned before anything is discarded.

**Counting round trips.** The last returned order of 50 customers took 7, 8 or 9 under load. The first guess, a reply that arrives in the middle of a pass over
the tasks, was not enough: with one answer per pass, 2 of 12 runs still counted 9. A task's request was numbered after its siblings' replies, which
it does not wait for. Numbered by its own, 150 of 150 runs count 7. Right after a load, 6 of 45 counted 8; those inspected had one more batch of fetches.
