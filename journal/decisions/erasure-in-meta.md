# Erasing values from meta, and bounding the waits of an erasure

## Problem

`admin erase` covered only the stores. A search of all data directories after an erasure found deleted values in every meta member:
whole keys as range bounds, numbers and times in the histograms of `ANALYZE`, and hashes of common values. Reading the checkpoint's
fields gave a fourth location, which the manual did not list: the error of a failed job quotes the duplicate key or the invalid line.

## Range bounds

None of these options was timed.

| Option | Result |
| --- | --- |
| Shorten every bound to the least separator when it is created | Rejected. Neighboring keys share long prefixes, and in an index on `(email, id)` a separator is the whole address. It also leaves existing clusters alone. |
| Merge the two ranges at each deleted bound | Rejected. It moves a whole range for one deleted row. |
| Edit the bound in meta only, since the gap has no row | Rejected. A writer can insert into the gap meanwhile, and older snapshots can read it. |
| Advance the bound to the next live key, with an ordinary move of the gap | Chosen. It copies no live row, and needs no new protocol. |

That rule would also merge the empty ranges of a table that was pre-split for future rows. The first idea was to recognize those bounds by their
even spacing, but `admin split` of dense integer keys gives the same. So the descriptor records `split_count`, and its bounds stay.
`split_points` are not recorded: they can be a customer's key.

The balancer could restore a bound from a measurement or a load sample that preceded the erasure, and each of its moves causes another pass over the stores.
So the command pauses it, with a lease of 5 s in the leader's memory. Correctness does not depend on the lease: the bounds are checked again after each pass.

## Statistics

Removing only the histograms is cheaper than sampling again. But a gateway keeps using the stored statistics until its own next sample, which is up to
1.8 hours away for a large table (from the constants in `statistics/cache.go`). So the command samples again, as `ANALYZE` does.

## Waits

Three earlier fixes each ended one wait for one state of a store ([1](../bugs/erase-hangs-while-group-has-no-quorum.md),
[2](../bugs/erase-hangs-after-drop-table-without-quorum.md), [3](../bugs/erase-starves-beside-later-jobs.md)), and a [fourth hang](../bugs/erase-hangs-after-stores-are-replaced.md) followed.
One deadline for the whole command does not work, since rewriting a large store takes hours. Now a monitor runs beside all stages and cancels them if a member,
a store or a group stays unavailable. Each wait, as opposed to work, also has its own limit, for the causes that the monitor cannot see.
