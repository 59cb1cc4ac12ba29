# Independent check of the promises

`ordex chaos` shares its assumptions with the code that it tests, so the promises were also checked from outside, twice.
Each check is model-written: its author wrote none of the product's code, and wrote a separate client and checker, which
use only the binary, `cluster.json` and pgx. They are not in the repository.

The first check found a missing row. The second found a false error and a violated unique constraint. All three are
fixed, and the final code commit, `344b12f`, had no violation in 518,262 requests with 140 faults.

## Second check: the changes since `581586b`

### Promises and their checks

| Promise | Check on the record |
| --- | --- |
| P1 Snapshot | One order of all commits and row reads agrees with the versions read and with real time, across three gateways. Each transfer and feed update is read back at once on another gateway. Sums over accounts, computed in the stores, are constant, and count every acknowledged transfer. |
| P2 Completeness, P3 Order | Each result equals the expected rows, in order, and the rows before an error are a prefix of them. This covers merged scans of hash buckets in both directions, keyset paging, joins and newly built indexes. |
| P4 Memory | A sort above its budget fails. Each gateway's peak resident memory is below `--memory-limit`. |
| P5 Durability | After a last SIGKILL of everything, all gateways return every acknowledged commit. |
| Snapshot isolation, savepoints | No update is lost, and no unique key has two rows. A transaction reads its own writes, and nobody reads those that `ROLLBACK TO` undid. A `COPY` is visible in full or not at all. |
| Documented errors | Only documented SQLSTATEs occur. A definite failure wrote nothing; an unknown outcome wrote all or nothing. |
| Recovery | No process exits by itself, groups and meta regain their members, all gateways commit again, and `admin check` passes. |
| Upgrade | A directory written by `581586b` opens whole. |

### Method

The cluster is `ordex local` with three gateways of 512 MiB, one of them without the hot cache, on 3 to 11 cores of a
shared machine. Tables and indexes have up to 256 hash buckets. Clients run transfers and feed updates with nested savepoints,
races for unique names, pages, sums, lookups of up to 120 keys, `COPY` transactions of 24,000 rows (10 MB), and
`CREATE INDEX`. `admin split`, `merge` and `scatter` run throughout.

The faults are SIGKILL and SIGSTOP of stores, the meta leader and gateways; SIGKILL of a zone and of everything; and a store
or meta member restarted on an empty directory or an old copy, the latter also with everything else killed. *Harsh* runs
have `--gc-delay 1s --repair-delay 4s --max-range-size 2MiB --max-snapshot-age 20s`, 4 MiB store caches and small log segments.

The checker can fail. It reported each of 14 edits to a copy of a record: a dropped, a duplicated and a swapped row, a
truncated result, a wrong and a stale sum, a partial `COPY`, a missing index entry, a stale read, half of a transfer, a
visible rolled-back write, a lost commit, a false failure and an undocumented SQLSTATE. The load reaches the code for wide
clusters: with 150 stores at `4a20a3c`, gateways built with coverage counters wrote in rotation in 11,891 flushes, and
classified a request as a straggler 8,841 times.

### Runs

| Commit | Run | Requests | Faults | Range moves | Violations |
| --- | --- | --: | --: | --: | --: |
| `4a20a3c` | Five runs, 6 to 150 stores | 311,566 | 98 | 2,851 | **6** (finding 1) |
| `336b415` | Two runs, 6 stores | 272,451 | 63 | 208 | **7** (finding 2) |
| `344b12f` | 150 stores, 98 clients, 310 s | 256,273 | 39 | 3,305 | 0 |
| `344b12f` | Harsh, 6 stores, 34 clients, 310 s | 72,275 | 47 | 169 | 0 |
| `344b12f` | 9 stores, 50 clients, 200 s | 96,876 | 34 | 197 | 0 |
| `344b12f` | 6 stores, 26 clients, 150 s. The first half ran on `581586b`, until a SIGKILL of everything under load. | 92,838 | 20 | 110 | 0 |

Each run at `344b12f` was made once, with a new seed. 503,605 requests succeeded and 763 were rolled back on purpose. The
others ended with a lost connection (4,621), 23505 (3,908), 40001 (2,725), 57014 (2,035), 53200 (595) or 72000 (10). There
were 23,228 commits, 170 of them large `COPY` transactions, and 99 finished index builds. 813 results ended in an error
after some rows. Of 127 writes with an unknown outcome, five had committed. Gateway memory peaked at 308 MiB.

Two directories of `581586b` with 249,000 rows each, one stopped with SIGTERM and one with SIGKILL, gave byte-identical dumps at `344b12f`.

### Findings

1. **An aborted transaction got 23505 instead of 40001** when it inserted a key that it had deleted: the abort had removed
   the deletion's intent. `581586b` has this too. `c9fab9d` fixes it.
2. **Two rows with one unique value were committed**, and the index lacked one of them. An aborted transaction could insert
   a value twice, since its first intent was gone, and `ROLLBACK TO` then repeated both writes in a new transaction. The load
   showed one accepted duplicate in 237,472 requests; a client added to provoke it committed six in a 25 s run.
   `344b12f` fixes it; see [savepoints](savepoints.md).

The second `INSERT` of finding 2 can still report success, but its transaction cannot commit. The checker at first reported
any accepted duplicate. It now continues with `ROLLBACK TO` and `COMMIT`, and requires a failure, which all 15 cases at `344b12f` gave.

### Review of changed tests

| Commit | Change | Verdict |
| --- | --- | --- |
| `c417d71` | `TestLocalClusterContract` waits for a killed process's last thread | As strict. A new test covers the restart before that moment. |
| `2b5e98f` | Random transactions began only after the scatter | Less strict. `29dc1d2` restores the overlap, and accepts 40001 only in an explicit transaction that began before the scatter ended. |
| `d5b3c9f` | The peak mix ran through faults only with hash buckets | `29dc1d2` runs it with both kinds of keys. |
| `f0f1e2e` | An export's heap is measured on a gateway with `--disable-sampling` | The limits are the same, but it no longer covers the default configuration. |

### Not checked

- Power loss: SIGKILL keeps the page cache, so these runs say nothing about `fsync`.
- Network partitions, clock jumps, full or damaged disks, TLS, several machines, and speed.
- Hash buckets on types other than `bigint` and `text`, `CREATE UNIQUE INDEX` and `ALTER TABLE` under load, and a cluster of mixed versions.
- The bytes that one query holds, stalled clients, and the errors 40003, 53000 and 58000, which no request got.
- Drivers other than pgx and psql, and commands other than `local`, `admin` and `dump`.

## First check: up to `b3c613f`

### Promises and their checks

| Promise | Check on the record |
| --- | --- |
| P1 Snapshot | No read is older than a write or read that ended before it began, on either gateway. No version is visible before its `COMMIT` was sent. Both sides of a transfer appear together, snapshots are totally ordered, and a transaction reads the same rows after a delay of up to 18 s. |
| P2 Completeness, P3 Order | Each result equals the expected rows, in order. The rows before an error are a prefix of them. |
| P4 Memory | A sort above its budget fails. Each gateway's peak resident memory is below `--memory-limit`. |
| P5 Durability | Every acknowledged or observed write is in the final state. |
| Snapshot isolation | No update is lost, and no unique key has two rows. |
| Documented errors | Only documented SQLSTATEs occur. A definite failure wrote nothing; an unknown outcome wrote all or nothing. |
| Recovery | No process exits by itself, groups and meta regain their members, both gateways commit again, and `admin check` passes. |
| Commands | `demo`, `local`, `workload`, `admin`, `dump`, `restore` and the README's SQL work from a fresh clone, with the binary outside it. |

### Method

The cluster is `ordex local --stores 6 --gateways 2 --port 0 --cores 6` with a gateway memory limit of 256 MiB, on six
cores of a shared machine. The schema has text, uuid and composite keys, a unique index and three indexes with a `DESC` column.
36 clients run transfers, joined pages, long read transactions, races for unique names, feeds that insert at one end and
delete at the other, and joined scans under budgets from 64 kB and timeouts from 10 ms. `admin split`, `scatter` and `merge` run throughout.

| Schedule | Faults |
| --- | --- |
| Moves only | None |
| Normal | SIGKILL and SIGSTOP of stores, meta members, the meta leader and gateways; SIGKILL of everything; a store or meta member restarted on an empty directory or an old copy, alone or with everything else killed too |
| Harsh | The same directory faults, 30 kills and pauses in quick succession, and five stores or three meta members down for 14 s (18 s at `e1029f3`). Meta has `--gc-delay 1s --repair-delay 4s --max-range-size 512KiB --max-snapshot-age 8s`. |

The checker can fail. It reported each of eight edits to a copy of a record: a dropped, a duplicated and a swapped row,
a stale read, mixed snapshots, a lost commit, a false failure and an undocumented SQLSTATE.

### Runs

| Commit | Runs | Requests | Faults | Range moves | Wrong answers |
| --- | --- | --- | --- | --- | --- |
| `1f1879b` | Normal, without feeds or faults aimed at the leader | 63,472 | 17 | 807 | 0 |
| `2516efa` | Harsh, without feeds | 78,311 | 42 | 1,038 | **12** |
| `2516efa` | Moves only | 106,627 | 0 | 757 | **18** |
| `e7ff407` (fixed) | 2 moves only, 1 harsh | 276,709 | 42 | 2,205 | 0 |
| `e4ae9be` | 1 normal, 3 harsh (one with a 2 MiB store cache) | 429,189 | 144 | 3,429 | 0 |
| `e1029f3` | One of each, with the seeds of both failed runs | 322,916 | 61 | 2,407 | 0 |
| `b3c613f` | Normal, with a 2 MiB store cache | 133,947 | 19 | 904 | 0 |

At `e1029f3`, 312,918 requests succeeded and 849 were rolled back on purpose. The others ended with 40001 (4,518), 23505
(3,336), a lost connection (613), 57014 (373), 53200 (227), 58000 (52), 72000 (26) or 40003 (4). 336 results ended in an
error after some rows, and each was a correct prefix. Of nine transfers with an unknown outcome, five had committed, in full.
Gateway memory peaked at 165 MiB. One `admin scatter` gave up with an error because no meta leader answered.

At `1f1879b`, 150 stalled readers and sorters of rows up to 960 kB ran against a 128 MiB gateway. 16 finished and 134 got
53000, all 30 concurrent small pages succeeded, memory peaked at 104 MiB, and the reserved bytes returned to 0.

### Findings

1. **A page silently lacked a committed row (P2).** The store's cache warmer resumed its scan at the first key of the
   next prefix. An entry inserted before that key between two steps, as the newest row of a `DESC` index is, was left out
   of a window cached as whole. It needed no fault, only a warming pass, which follows a move. The feeds were added
   to provoke it, and a deterministic test confirmed the cause. `bcc03d0` fixes it; see [row cache](row-cache.md).
   It occurred once in each of two runs, so the clean runs are weaker evidence of the fix than the warmer's unit test.
2. **`ordex local` could not reopen its directory after `admin decommission`.** Fixed, and checked again at `e4ae9be`.
3. **`workload init` adopted the README's `orders` table**, failed with 42703 and left other tables behind. It now
   refuses first; checked again at `e4ae9be`.

### Not checked

- The harsh schedule and the default cache size at `b3c613f`, which changes only the store's read service.
- Power loss: SIGKILL keeps the page cache, so these runs say nothing about `fsync`.
- Network partitions, clock jumps, full or damaged disks, several machines, and speed.
- Schema changes under load, TLS under faults, and drivers other than pgx and psql.
- The bytes that one query holds. Only its errors and the gateway's totals were observed.
- The commands were tried at `1f1879b`, and apart from `local` and `admin` not again at `b3c613f`.
