# Independent check of the promises

`ordex chaos` shares its assumptions with the code that it tests, so the promises were also checked from outside, four times.
Each check is model-written. Its author had written none of the product's code, and wrote or extended a separate client and checker, which
use only the binary, `cluster.json` and pgx. They are not in the repository.

The third check found a lost write, an orphan row and a permanent outage. Its author fixed them, so those fixes have tests but no
second reviewer. At `b6cbdf2`, 30 runs with 1.1 million statements and 1,513 faults had no violation.

## Fourth check: the changes since `12b8fb4`

It repeats the third check's promises, faults and method, and adds these. A quarter of the runs omit `--drop-unsynced-writes`, so that logs are synced through AIO.

| Promise | Check on the record |
| --- | --- |
| Sequences are unique | No value of a sequence, serial or identity column occurs twice, also while the increment changes. |
| Schema changes lose no write | A table's sum equals its committed increments while columns are retyped and dropped, and its primary key and enum change. Its partial and expression indexes stay unique and complete. |
| P1 with the gateway's cache | A repeated page has each acknowledged write at once, on every gateway. |
| P1 to P3 for new queries | Views, cursors `WITH HOLD`, anti-joins, two selective indexes and large groupings equal the model. |
| `GRANT` and `REVOKE` | Each applies to the next statement on every gateway, also if it is prepared. |
| Foreign keys in an import | No orphan remains when the deletion of a parent races it. |

| Commit | Runs | Statements | Commits | Results compared | Faults | Range moves | Failed runs |
| --- | --: | --: | --: | --: | --: | --: | --: |
| `0684c93`, `975feeb` | 22 | 2,127,854 | 218,741 | 287,396 | 784 | 3,090 | **14** of the 15 with sequences (finding 1) |
| `a8df199` | 23 | 2,437,556 | 240,901 | 282,198 | 915 | 3,819 | 0 |
| `4d424bb` | 6 | 603,890 | 59,437 | 65,889 | 247 | 747 | 0 |

At `4d424bb`, 42 runs of `ordex chaos` from seed 480790702 passed too. These checks ran only at `0684c93`:

- Directories of `cdcf252` and `12b8fb4`, left by SIGKILL under small and large transactions, opened with every acknowledged commit.
- 116 statements on enums, types, sequences, cursors and views gave PostgreSQL's results. In 203 on privileges, no role read or changed a row without a grant.
- Of 607 random queries on imported tables, 524 gave PostgreSQL's rows and 75 exceeded their budget. Eight semi-, anti- and full joins that no index serves exceeded 20 s, where PostgreSQL finished.
  Groupings and sorts beyond a budget of 4 MB were right or refused.

### Findings

1. **`nextval` returned a value twice** after `ALTER SEQUENCE ... INCREMENT`, because the old and the new options mapped one counter to overlapping values. `08cb2d3` fixes it.
2. **That fix made the sequence look exhausted** to an older snapshot, through the code that dumps and backups use. Reading the fix found it. `90d1d55` fixes it, with a test but no second reviewer.
3. Open: 4 of 693 repeated imports reported "was altered, truncated or dropped", although nobody had done that. In the one examined, the table was complete.
   The first guess was two sessions that publish one job, but 38 imports with up to 12 concurrent clients did not reproduce it. The repeated command may instead start a second job just as the first publishes.
4. `RESET ALL` ended `SET ROLE`, until `08cb2d3`.
5. Open: a cast to an enum needs no `USAGE` on its schema. After `ALTER ROLE ... SET role` to a role that it is no member of, a role's sessions have no privilege, where PostgreSQL ignores the setting.

### Review of changed tests

| Test | Change | Verdict |
| --- | --- | --- |
| `TestStoreStaysWithinItsLimitWithLargeRows` | Small caches replaced the default ones | It lost a case, and now runs both. |
| `TestWriteRateFollowsTheLink`, `TestBusyStoresGetFewerWrites` | Pages may take 9, 29 and 30 ms in place of 7, 27 and 18.5, the last with slower stores. 100 connections may get 15,000 writes in place of 10,500. | Less strict, for another pacing mechanism |
| Page cache | Lookups get four passes, not one, to replace a working set | Less strict, for admission at the second miss |
| Hedging | A short silence is no longer exempt from the budget | A deliberate change, with more cases |
| Schema changes against writers | A fixed snapshot, or a paused gateway, avoids the new table lock | As strict |
| `TestS3`, exports, regret, `ordex chaos`, the lost store of an import | Tighter limits or more cases | Stricter |

Not checked, beyond the third check's list: a failing AIO sync, whose error path was only read, and a store that is lost during a large import.
The added checks were not tested with edited records.

## Third check: the changes since `cdcf252`

### Promises and their checks

| Promise | Check on the record |
| --- | --- |
| P1 Snapshot, P2 Completeness, P3 Order | Each of 16 tenants has a version, which its writers raise. The checker replays the committed statements on a model. A result must equal the model's, in order, at a version that real time allows, or at `REPEATABLE READ` at its transaction's. The rows before an error are a prefix. Snapshots are totally ordered, and hold both sides of each transfer. |
| P4 Memory | Results are right or fail under budgets from 64 kB. Each gateway's peak resident memory is below `--memory-limit`. |
| P5 Durability | After a last power loss, every acknowledged commit is there. A definite failure wrote nothing, and an unknown outcome all or nothing. |
| Isolation, row locks, advisory locks | No two commits have one version, whether a writer relies on `UPDATE`, a locking clause, snapshot isolation or an advisory lock. A row does not change under `FOR SHARE`. |
| Savepoints | A transaction's row counts and its reads of its own writes match the model, also after a statement timed out and was rolled back. Updates of 16,000 rows are atomic while small ones restart them. |
| `SKIP LOCKED` | Each job is consumed exactly once, or remains. |
| Constraints | No snapshot has an orphan or a duplicate key, under cascading, restricting and deferred foreign keys, or after a constraint or unique index was added under writes. |
| Import | The table is empty or complete, also if the client is killed and resumed, or an insert races it. A duplicate key fails it. |
| Backup | Restored tables equal the model at one snapshot within the backup's duration. Each run ends with a restore into a new cluster. |
| Errors and recovery | Only documented SQLSTATEs occur, no process exits by itself, all gateways work again, and `admin check` passes. |

### Method

A run restarts the commands of `ordex local` (3 to 12 stores, three gateways of 256 MiB), each behind its own SOCKS5 proxy, and with
`--drop-unsynced-writes`. About 40 clients send literal, unnamed and prepared statements: twelve kinds of pages, joins and aggregates,
among them ones that change their plan, and cursors. Imports, index builds, backups, restores, `split`, `merge` and `scatter` run throughout. Four runs in five have
segments from 16 KiB, deltas from 4 KiB, caches from 1 MiB, and a `--gc-delay` of at most 1 s.

The faults are SIGKILL of one process, two, a zone or all; SIGSTOP; full, one-way and partial partitions; old and empty directories, also during
a power loss; and flipped bits in segment files. The disk faults of a run hit one store and one meta member. The machine was heavily overloaded, so slowness was no violation.

The checker can fail. It reported each of 17 edits to a record, such as a dropped row, a stale snapshot, a lost commit, a job consumed twice, an orphan and a partial import.

Two more programs compare with PostgreSQL 18, without faults. One runs random interleavings of three sessions, with `lock_timeout` turning each wait into an error, and single sessions with schema changes.
The other runs 767 statements on an imported table of eleven types, before and after updates, inside a transaction and after a restore; all rows were equal.

### Runs

| Commit | Runs | Statements | Commits | Results compared | Faults | Range moves | Failed runs |
| --- | --: | --: | --: | --: | --: | --: | --: |
| `8eb8bf2` to `b7c2c02` | 48 | 2,552,008 | 294,113 | 387,976 | 5,372 | 4,922 | **2** (findings 1 and 3) |
| `b6cbdf2`, 90 s each | 30 | 1,136,848 | 101,725 | 263,006 | 1,513 | 2,540 | 0 |
| `c307c35`, 75 s each | 5 | 274,568 | 31,341 | 44,797 | 176 | 569 | 0 |

Each run was made once, with a new seed. Three more of the first 48 reported 23514, which the checker wrongly did not expect.

At `b6cbdf2`, the faults were 566 flipped bits, 317 kills, 224 partitions, 184 old or empty directories, 113 power losses and 109 pauses. 582 imports, 318 index builds,
338 backups and 608 restores finished. 84,692 statements ended with a lost or refused connection, and 503 results with an error after some rows. 1,568 writes had an unknown
outcome. Gateway memory peaked at 219 MiB.

### Findings

1. **An acknowledged update was lost.** The last statement of an implicit transaction left its writes to the commit, but deferred foreign keys were checked first, as
   statements of their own. A check did not see those writes, and its restart discarded them. An index could also diverge from its table. The interleavings showed a false 23503.
   The load had no such transaction; with one, it failed within 15 s. `1a4810b` fixes it.
2. **A child without a parent was committed** at `REPEATABLE READ`, if its unique key had moved to another parent. Reading the code found it, and the load never did.
   `c4c5ab4` fixes it; see [foreign keys](../decisions/foreign-keys.md).
3. **One flipped bit made a group unavailable for good.** Its leader logged an entry that names a file, although no follower had been able to copy the file. The only copy was damaged,
   so no follower could append the entry, and re-forming the group chose the same log again. Since `b7c2c02`, another voter must have the files first. It occurred in one of 36 runs, so the
   deterministic test is better evidence of the fix than the clean runs.
4. `VALIDATE CONSTRAINT` panicked, which closed the connection, after another change of its table in the transaction. `2eebc77` fixes it.
5. The restore of one table omitted its foreign keys without a message. Since `2c3b20a` it names them.

In 1,112 interleavings at `b6cbdf2`, 20 differed from PostgreSQL. None of the kinds seen there or earlier is a wrong answer:

- At `REPEATABLE READ`, Ordex gives 40001 for the insert of a key that was removed since the snapshot.
- PostgreSQL also makes `KEY SHARE` conflict with an upsert that assigns a key its old value, an update after `FOR UPDATE`, and a deletion followed by an insert of the same key.
- `UPDATE SET id = id + 10` fails or succeeds by row order, and PostgreSQL can rescan a locking subquery, and so exceed its `LIMIT`.
- `ON CONFLICT DO NOTHING` does not wait for a concurrent change of the existing row. The result is that of running first, since PostgreSQL takes no lock there either.

Two runs of `ordex chaos` had reported timeouts of an index build and a backup, for which it allows 30 s. Their files were gone, and eight more runs did not repeat that. Here, under faults, such jobs took
at most 28 s, except in the outage of finding 3. So the cause is unknown.

### Review of changed tests

| Test | Change | Verdict |
| --- | --- | --- |
| `TransfersSurviveFaults` | A transfer restarts after a deadlock | As strict: the same faults, counts and accepted error |
| Spilled intents | A reload from a checkpoint replaced the crash | Less strict. `901c556` restores the crash. |
| `ROLLBACK TO` in an aborted transaction | The commit followed a failed read | Less strict. `901c556` also commits directly. |
| `ordex chaos` | Accepted 53100 at any time | Less strict. `901c556` accepts it only once a disk was filled. |
| `ordex chaos` | Locking writers shared the clients of the others | Less load, until `bbe2d58`. The final reads' budget of 1 MB is that of `cdcf252`. |
| `TestBalancedTableIsLeftAlone` | A new leader measures every row once, and no longer fewer | A deliberate change of cost. It still permits no split or move. |
| `TestFullDisksRefuseOnlyWritesThatAddData` | Demands all replicas after the `DROP`, and no longer before | Weaker while the disks are full, where a replica is documented to fall behind |
| `TestDumpAndRestore` | The next ID is 21 or 31 | Gaps are documented, and a reused ID still fails. |
| Cache warmer, straggler hedges, wound-wait, backfill | Removed | Their mechanisms are gone. |
| The others in replication, meta, store and kv | Renames, more faults, and the lost store's own group in `TestLostStoreIsReplacedInItsZone` | As strict |

### Not checked

- Real power loss, several machines, clock jumps, TLS, S3, full disks, and damage to logs or Pebble's files.
- Data beyond some tens of megabytes, speed, stalled clients, and the bytes that one query holds.
- The upgrade from `cdcf252`, decommissioning, imports from several clients, and what `erase` leaves on disk.
- JSON, renaming, dropping and retyping columns, and drivers other than pgx and psql.

## Earlier checks

Both used SIGKILL, SIGSTOP, old and empty directories and range moves, on 6 to 150 stores. They had no partitions, and lost no unsynced write.

| Check | Last commit | Runs after the fixes | Edits that the checker reported |
| --- | --- | --- | --- |
| First | `b3c613f` | 1,162,761 requests and 266 faults, with no violation | 8 of 8 |
| Second | `344b12f` | 518,262 requests and 140 faults, with no violation | 14 of 14 |

1. **A page silently lacked a committed row.** The store's cache warmer, since removed, missed an entry that was inserted between two of its steps. `bcc03d0` fixed it.
2. **Two rows with one unique value were committed.** An aborted transaction could insert a value twice, and `ROLLBACK TO` repeated both writes in a new transaction. The load showed it once in
   237,472 requests, and a client added to provoke it six times in 25 s. `344b12f` fixed it; see [savepoints](../decisions/savepoints.md). The second `INSERT` can still report success, but its transaction cannot commit.
3. An aborted transaction got 23505 instead of 40001 when it inserted a key that it had deleted. `c9fab9d` fixed it.
4. `ordex local` could not reopen its directory after `admin decommission`, and `workload init` adopted an unrelated `orders` table. Both were fixed.

At `1f1879b`, 150 stalled readers and sorters ran against a 128 MiB gateway. 134 got 53000, all 30 concurrent pages succeeded, and memory peaked at 104 MiB.
The second check found two fault tests less strict, which `29dc1d2` restored. It also noted that `f0f1e2e` measures an export's heap only with `--disable-sampling`.
