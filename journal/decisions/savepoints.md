# Savepoints

**Problem.** `SAVEPOINT` was refused. psycopg's nested transactions, Django's `atomic` and `get_or_create`, and psql's
`ON_ERROR_ROLLBACK` all need it. The difficulty is the statement that has just failed: some groups have accepted its writes,
some have refused them, and a canceled request can still arrive.

| Option | Outcome |
| --- | --- |
| Write the inverse of each write | Not built. The inverse of a refused duplicate insert would delete or rewrite a row that the transaction never owned, and it would keep the locks of undone writes. |
| Sequence ranges to ignore, carried by the commit record | Not built. It changes the commit record, the status reply, the resolution and the read request, and adds a check to every read of an intent. |
| A logged command that removes a transaction's later intents | Chosen second; see below. It needs a durable fence against late prepares in each group, and a second pass over spilled intents. |
| Abort the transaction, and repeat the earlier writes under a new ID at the same snapshot | Chosen first. The abort already handles every late or partial write, and no store or stored format changes. |

**What replay cost.** A transaction block copies its writes, up to its memory budget, since it cannot know whether a savepoint
will follow. `SAVEPOINT` and `RELEASE` call nothing, and neither does a rollback with no write to undo. Any other rollback
costs a status call, an abort and a prepare of all earlier writes, so many rollbacks in one large transaction take quadratic time. Between
the two steps the earlier rows are unlocked, and a waiting writer that commits first turns the rollback into error 40001.

**What was wrong at first.** The rollback also revived a transaction that an older writer had aborted. Such a transaction
has lost its intents, so it can insert a unique value twice, and the repetition committed both rows. The
[independent check](../measurements/independent-check.md) found that. A rollback that keeps writes now fails with 40001 unless the transaction is still pending.

**Found on the way.** Until now an error ended the transaction, which hid two states that must not continue: a cursor whose
`FETCH` was canceled after it had taken a row, and a query that was canceled while its snapshot was still tentative.

**Why replay had to go.** Between the abort and the replay, a waiter could take a row that the transaction had only locked. A lock leaves no
version, so the replay saw no conflict, and both committed. Replay also failed with 53200 after about 100,000 rows.

**The undo command.** A transaction's prepares form a stack in each group, linked by log index once they have spilled, so an undo pops only what
it removes, in bounded steps. The same command turns writes into locks for a restarted statement.

**The fence was harder than expected.** The first idea kept it in the transaction's entry in the group. But resolution deletes that entry, and a
copy of an undone prepare that arrives afterwards is swept as part of a committed transaction. Before, such a copy always met the version of its own commit.
So the fence is a record of its own, and lasts until the GC watermark refuses the prepare anyway. To keep that rare, a gateway asks for one only
if an attempt went unanswered; a redirection by a store that logged nothing does not count. `TestUndo` in the protocol models has the traces.
