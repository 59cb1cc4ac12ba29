# Small writes timed out beside large ones

- **Found by** an independent tester who scripted the unconfirmed leads (a model).
- **Symptom.** Single-row inserts exceeded a `statement_timeout` of 1 s while four sessions inserted and deleted 500,000 rows each in other tables.
- **Cause.** A group applies its log in order, and goroutine dumps showed up to 30 large prepares logged before the insert. A prepare of deletions has about 25,000 keys.
- **Fix.** A leader logs large commands through a window of about 6,000 keys, and one at a time after one that took over 100 ms. Resolutions have a window of their own,
  because they free the disk space for which a prepare may wait. A gateway puts 2,048 keys in each prepare of a flush above 512 KiB. A smaller flush is divided as before,
  since one request is atomic, and more of them would add deadlocks.
- **Test.** `TestBulkWindowBoundsTheWorkBeforeASmallWrite` and `TestResolutionsDoNotWaitBehindPrepares` in `store`. `TestBulkCommandIsNotLoggedOutsideItsWindow` there shows that a leader uses the window,
  and `TestTransactions/PreparesOfLargeFlushAreShort` in `gateway/kv/transaction` that a gateway divides a flush.
- **Measurements,** on a shared machine with 32 cores and a load of 60 to 200. The slowest insert beside writes of 300,000 rows took 7.6 s before, and 1.3 to 4.4 s in four runs with a
  window of 11,000 keys and prepares of 4,096. The script passed 1 of 2 runs with those sizes, 2 of 3 with 10,000 and 2,048, and 5 of 5 with 6,000 and 2,048.
- **Cost.** Large writes wait for more rounds. Old and new ran alternately on that machine, before resolutions had their own window. Inserting 500,000 rows with an index took 1.7, 2.4 and 2.3 s before, and 4.8, 2.4 and 3.2 s after.
  Deleting them took 3.1, 3.6 and 4.1 s, and 6.9, 5.6 and 5.7 s. Inserting 1,500 rows of 96 KB took 3.6, 3.6 and 4.8 s, and 6.3, 4.0 and 5.1 s. No idle machine was available.
- **Failed attempt.** The wait for the window first had no timeout. `TestFastLoadOnSmallFileSystemsStopsNoStore` then got 58000 in place of 53100, probably because prepares that waited for space in turn left
  later ones unanswered. Like every wait before the log, it now ends after 5 s with the answer that the leader is overloaded, and the gateway repeats the prepare.
- **Return.** [The adaptive window](bulk-writes-are-bound-by-commit-latency.md) brought the bug back, as a developer of the store (a model) found: it widened to 32,768 keys while commands were cheap, and was full when
  applying slowed. It now exceeds 6,000 keys only while a command takes at most twice as long as the fastest (`TestBulkWindowStaysNarrowWhileCommandsWaitForEachOther`). In alternating runs at loads of 38 to 84, the slowest
  insert took over 1, over 1 and 0.79 s before, and 0.18, 0.54 and 0.19 s after. With 30 ms between stores, one run of large inserts took 0.8 s both before and after.
  It costs speed where the latency varies: with 10 to 40 ms between stores, a tester's 600,000 rows took 3.5 to 3.6 s against 2.2 to 2.6 s, in three alternating runs on that machine.
- **Not bounded:** prepares below 64 KiB and 2,048 keys are logged at once, however many there are.
