# Continuing after a lost quorum

## Problem

A group whose only surviving replica lagged stayed unavailable, and so did a cluster without most of meta's disks. The only remedy was a restore, which loses
everything since the backup, although the survivor typically lacks milliseconds. [The steps](../../docs/internals/recovery.md) follow from the hazards below.

## Options

These were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which state results | Rolling every group back to one timestamp keeps transactions whole, but versions last only 10 s, and an operator takes minutes. | Each group keeps all that it has. Transactions can be partial, so indexes are repaired and foreign keys become `NOT VALID`. |
| A required position above the survivor's log | Padding the log costs one entry per lost one, without a bound. | A position of a later epoch replaces the required one, whatever its index. |
| Ranges whose moves were lost | Refusing gives up the cluster for one move. Trusting the range map was built first: in the test, its cleanup deleted the only copy of 8 of 9 ranges. | The owner is derived from the first keys that each group has. |
| Gateways that have seen lost entries | Restarting them needs a supervisor. | Meta jumps past every number that they cache, and sends the complete view. |
| Old members | A new cluster ID would need a durable change on every store, also on those that are down. | Epochs jump by 2^20. |
| Indexes | A rebuild by a bulk job is distributed, but fails on two rows with one unique key, and finding those needs the same scan as a repair. | Digests on the stores find the indexes that differ, and the command repairs those. |
| Two rows with one unique key | Making the index non-unique breaks `ON CONFLICT` and foreign keys. | The row that the index names stays. The other is printed and deleted: a lost transaction had deleted or changed it. |

## Why nothing else is lost

| Hazard | Rule |
| --- | --- |
| A lagging log serves without a confirmation | Only `BeginRecovery` and a forced epoch lower what is required, and only the command causes them. Meta's leader inspects the group again, and the required position must not have changed. |
| A leader of the forced epoch serves its old state | The mark is the epoch's first entry, and only a member with an entry of the epoch can lead. |
| A timestamp, ID or version is issued twice | Timestamps jump 2^28 past the newest of any store, and short IDs and versions by 65,536. Sequences are refused until they have skipped as after a restore. |
| A transaction spans the recovery | The GC watermark passes its snapshot, in meta and in each closed group. |
| A replica remembers a commit that meta has lost | The group resolves all older intents before it reopens, and so before the digests. |
| An outdated copy of a range lies beneath a later move | A closed group gets no range, and deletes all unowned keys before it reopens. A late copy of that request is ignored. |
| Old members outvote the new timeline | The new one has a majority of the addresses, so any four answering members include two of it. A member that has promised a timeline blocks a recovery from older logs. |

What remains: three old members that are cut off from all new ones, together with a restarted gateway, can acknowledge schema changes and sequence values. They cannot read or write a row.

## Tests

`TestRandomForcedMetaEpochs` passes 300 seeds, in which the old members are crashed, killed or only cut off, and in half of which they have most disks again afterwards.
`tools/admin/recover_test.go` loses moves, stores, groups and schema changes with real processes, and then starts the old disks.
