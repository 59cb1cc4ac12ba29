# Foreign keys

Checks and actions are generated SQL over `unnest` of up to 1,024 keys, run as statements of the same transaction. They get lookup joins, the plan
cache, restarts and memory budgets without code of their own. A check per row, as in PostgreSQL, would cost a round trip per row.

A child takes `KEY SHARE` on its parent. That alone is not enough: a child that commits after the deleter's snapshot and before its lock is
invisible to it. So the deleter looks for children at a snapshot taken after it holds the lock. The protocol model and `ordex chaos` both find
orphans without that.

A stored version does not say whether it changed a unique column, so at `REPEATABLE READ` the row's lock cannot prove that the referenced key is still the
row's. The first remedy looked the key up again at a new snapshot. That was wrong: it accepted a key that had moved to another, unlocked row, whose deletion
then left an orphan. The lock now covers the row's unique index entries too, which conflict with any newer version.

Each check is a snapshot, a read and a replicated lock, which doubled the cost of a checkout. A transaction now remembers the last 32 parent keys
that it inserted, and skips their checks. Server CPU per checkout in µs, with 64 pgbench clients and 3 stores on a busy machine:

| An order that refers to a customer, and three lines that refer to it | Ordex | PostgreSQL |
| --- | --- | --- |
| Without foreign keys (two runs) | 1,160–1,180 | 570–590 |
| Both checked (three runs) | 2,130–2,360 | 650–730 |
| The order remembered (alternated with the previous row) | 1,500–1,700 | |

Untried: sending the parent's lock in the same round as the child's insert, with the group checking that the key exists.
