# Independent check of the promises

`ordex chaos` shares its assumptions with the code that it tests, so the promises were also checked from outside. This
is a model-written check: a model that wrote none of Ordex wrote a separate client and checker, which use only the
binary, `cluster.json` and pgx. They are not in the repository.

It found one wrong answer, which is fixed. `e1029f3` had no violation in 322,916 requests, and the final code commit,
`b3c613f`, had none in 133,947.

## Promises and their checks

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

## Method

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

## Runs

| Commit | Runs | Requests | Faults | Range moves | Wrong answers |
| --- | --- | --- | --- | --- | --- |
| `1f1879b` | Normal, without feeds or faults aimed at the leader | 63,472 | 17 | 807 | 0 |
| `2516efa` | Harsh, without feeds | 78,311 | 42 | 1,038 | **12** |
| `2516efa` | Moves only | 106,627 | 0 | 757 | **18** |
| `e7ff407` (fixed) | 2 moves only, 1 harsh | 276,709 | 42 | 2,205 | 0 |
| `e4ae9be` | 1 normal, 3 harsh (one with a 2 MiB store cache) | 429,189 | 144 | 3,429 | 0 |
| `e1029f3` | One of each, with the seeds of both failed runs | 322,916 | 61 | 2,407 | 0 |
| `b3c613f` (final) | Normal, with a 2 MiB store cache | 133,947 | 19 | 904 | 0 |

At `e1029f3`, 312,918 requests succeeded and 849 were rolled back on purpose. The others ended with 40001 (4,518), 23505
(3,336), a lost connection (613), 57014 (373), 53200 (227), 58000 (52), 72000 (26) or 40003 (4). 336 results ended in an
error after some rows, and each was a correct prefix. Of nine transfers with an unknown outcome, five had committed, in full.
Gateway memory peaked at 165 MiB. One `admin scatter` gave up with an error because no meta leader answered.

At `1f1879b`, 150 stalled readers and sorters of rows up to 960 kB ran against a 128 MiB gateway. 16 finished and 134 got
53000, all 30 concurrent small pages succeeded, memory peaked at 104 MiB, and the reserved bytes returned to 0.

## Findings

1. **A page silently lacked a committed row (P2).** The store's cache warmer resumed its scan at the first key of the
   next prefix. An entry inserted before that key between two steps, as the newest row of a `DESC` index is, was left out
   of a window cached as whole. It needed no fault, only a warming pass, which follows a move. The feeds were added
   to provoke it, and a deterministic test confirmed the cause. `bcc03d0` fixes it; see [row cache](row-cache.md).
   It occurred once in each of two runs, so the clean runs are weaker evidence of the fix than the warmer's unit test.
2. **`ordex local` could not reopen its directory after `admin decommission`.** Fixed, and checked again at `e4ae9be`.
3. **`workload init` adopted the README's `orders` table**, failed with 42703 and left other tables behind. It now
   refuses first; checked again at `e4ae9be`.

## Not checked

- The harsh schedule and the default cache size at `b3c613f`, which changes only the store's read service.
- Power loss: SIGKILL keeps the page cache, so these runs say nothing about `fsync`.
- Network partitions, clock jumps, full or damaged disks, several machines, and speed.
- Schema changes under load, TLS under faults, and drivers other than pgx and psql.
- The bytes that one query holds. Only its errors and the gateway's totals were observed.
- The commands were tried at `1f1879b`, and apart from `local` and `admin` not again at the final commit.
