# The documents of 0.4 contradicted each other

An independent reader (a model) listed the pairs of statements in f912c521 that could not both hold. Each was checked again after the fixes.
Each linked file has the cost of its change.

## The system changed

| Subject | Change |
| --- | --- |
| No failure causes a wrong answer, but a session ran on after losing a row, table or advisory lock | [Such a transaction fails](holder-commits-after-losing-its-table-or-advisory-lock.md), also without writes. |
| A crash loses the locks of 0.2 s, of 0.4 s after a prepare, or of 2 s | [The delay after a prepare is gone](crash-loses-older-locks-after-a-prepare.md). The 2 s remain for thousands of locks, whose record is written whole. |
| Planned restarts fail no transaction, but can under overload | [A store logs its locks even without a successor](planned-restart-beside-stalled-stores-loses-locks.md). |
| Waiters keep their order, except with a `lock_timeout` | [They keep it too](waiter-with-lock-timeout-loses-its-position.md). |
| 64 kB suffices, but some steps needed 220 kB | The steps need less, as [this one](merged-scan-exceeds-small-budget.md) does. |
| A past time includes no later commit, but could be off by a minute | [Steps of the clock are detected](clock-step-shifted-past-reads.md). An election has [two](clock-step-across-election-shifts-past-read.md) more [cases](past-read-includes-later-commit-of-failed-leader.md). |
| Every listed time is restorable, but some were refused | [The list omits them](backup-list-includes-times-that-need-a-missing-segment.md). |
| Old meta members may rejoin after a recovery, or must be emptied | [They serve nothing](old-meta-members-acknowledge-lost-changes.md). |
| No new format precedes `admin upgrade`, but 0.3 could not read some views | [Those are refused until then](version-3-accepts-what-old-gateways-cannot-read.md). |
| `SKIP LOCKED` skipped a row that nobody held | [It restarts](skip-locked-returns-nothing-beside-a-free-row.md) if it would miss rows. A row that it still skips was locked at some time during the statement. |
| A partly matching header was loaded by position | [It is refused](import-assigns-unknown-header-by-position.md). |
| A row that one transaction inserted and deleted was not published | [It is published](inserted-and-deleted-row-is-not-published.md). |
| The source stayed writable after `cutover` | [It refuses writes](source-accepts-writes-after-cutover.md). [Sequences](source-accepts-nextval-after-cutover.md) have their own entry. |
| Another cluster could take the archive of a paused one | [Only a successor can](another-cluster-took-the-archive-of-a-paused-one.md). |

## The stronger statement already held

| Subject | Result |
| --- | --- |
| Sequelize's enums fail, although `DO` can create enums | They work. With 6.37.8, `sync`, also with `alter` and `force`, `create` and `findCreateFind` passed. `findOrCreate` creates a function, and is refused. |
| Version 2 needs a full stop, or can roll through 0.3 | Both paths exist. The second is two upgrades. |
| Meta's leader does the work of every admin command, but `recover` runs in the client | The promise is that an interrupted command can be repeated, which holds. The manual no longer gives that reason. |
| One restart resumes meta, but a container loses its `--runtime-dir` | It holds if the container has the host's `/dev/shm`, as the manual and the Dockerfile now say. No container was run. |
| Unsupported SQL is refused, but some is accepted without effect | None of it changes a result: three extensions that are built in, `CACHE`, GIN's storage options, and `synchronous_commit`, which stays on. |
| The same for five options of `pgoutput` | Four permit or filter messages that Ordex never has. `failover` does not carry a slot to a standby, as the manual says. A refusal would stop consumers that work. |

## No system could keep the stronger statement

| Subject | Reason |
| --- | --- |
| A query sees no later commit, but a locking statement can | A writer that has waited for a row must use the new version or fail, or else it loses an update. `REPEATABLE READ` fails. |
| A `setval` repeats no ID | Setting a sequence back is its purpose, and the caller computes the value. PostgreSQL does the same, and the manual has a form that is safe. |
| A failed write has no effect, but sequences advance | Undoing `nextval` would make all inserts of a table take turns. PostgreSQL does the same. |
| Only a first query is refused, but any statement can get 53000 | The first is about slots. A later statement can need more memory than is left. |
| Writers beside schema changes get no 40001 | A fixed snapshot, or a parameter that is bound in the old type, cannot follow the change. The manual now lists all cases together. |
| Every acknowledged write is seen, but a standby lags | A standby is another cluster. To keep the promise, commits would have to stop whenever it or the archive is unreachable. |
| Every commit is archived, but changes can be dropped | While the location is unreachable, a finite disk must drop changes or stop commits. The gap is reported. |
| Clocks need no synchronization, but `--at` uses one | A wall time means nothing without a clock. No other promise depends on it. |
| `erase` affects only backups, but also ends slots | A change cannot be both erased and still readable. The manual names both. |
| `recover` keeps all that is left, but deletes rows | A row that violates a unique key or has no valid primary key cannot be stored. Each is printed. |
| Every earlier backup and dump opens, but some do not load | Those lack data that their release did not write. |
| Drained groups go with the older transactions, but slots and retention hold them | Their versions are what those read. The manual names all three. |

## Neither statement is stronger

| Subject | Result |
| --- | --- |
| A commit after the snapshot has expired gives 40001, or 72000 | Three such commits gave 72000. A transaction that was aborted first gets 40001. Both mean to run it again. |
| A deadlock fails the youngest transaction, or the latest wait for an advisory lock | Both documents now name both rules. |

## Not resolved

| Subject | State |
| --- | --- |
| I25 is unconditional, but holds for 99.9% of pages | It is a known gap in speed, with seeds as expected failures. |
| Memory is bounded, but the catalog is outside the gateway's pool | P4 covers queries, and the values of functions and foreign keys are charged to the pool. Nothing compares the catalog with `--memory-limit`. With 240 MB of views, gateways used 900 MiB of their 1 GiB. |
