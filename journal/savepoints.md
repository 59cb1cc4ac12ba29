# Savepoints

**Problem.** `SAVEPOINT` was refused. psycopg's nested transactions, Django's `atomic` and `get_or_create`, and psql's
`ON_ERROR_ROLLBACK` all need it. The difficulty is the statement that has just failed: some groups have accepted its writes,
some have refused them, and a canceled request can still arrive.

| Option | Outcome |
| --- | --- |
| Write the inverse of each write | Not built. The inverse of a refused duplicate insert would delete or rewrite a row that the transaction never owned, and it would keep the locks of undone writes. |
| Sequence ranges to ignore, carried by the commit record | Not built. It changes the commit record, the status reply, the resolution and the read request, and adds a check to every read of an intent. |
| A logged command that removes a transaction's later intents | Not built. It needs a durable fence against late prepares in each group, and a second pass over spilled intents. |
| Abort the transaction, and repeat the earlier writes under a new ID at the same snapshot | Chosen. The abort already handles every late or partial write, and no store or stored format changes. |

**What it costs.** A transaction block copies its writes, up to its memory budget, since it cannot know whether a savepoint
will follow. `SAVEPOINT` and `RELEASE` call nothing, and neither does a rollback with no write to undo. Any other rollback
costs a status call, an abort and a prepare of all earlier writes, so many rollbacks in one large transaction take quadratic time. Between
the two steps the earlier rows are unlocked, and a waiting writer that commits first turns the rollback into error 40001.

**What was wrong at first.** The rollback also revived a transaction that an older writer had aborted. Such a transaction
has lost its intents, so it can insert a unique value twice, and the repetition committed both rows. The
[independent check](independent-check.md) found that. A rollback that keeps writes now fails with 40001 unless the transaction is still pending.

**Found on the way.** Until now an error ended the transaction, which hid two states that must not continue: a cursor whose
`FETCH` was canceled after it had taken a row, and a query that was canceled while its snapshot was still tentative.
