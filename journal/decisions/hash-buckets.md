# Hash buckets

## Problem

On 300 one-core stores, ascending order IDs sent all 2,000 checkouts a second, and all reads of recent orders, to one
group per table ([fleet](../measurements/fleet.md)). No split helps, because the load is always at the end of the index.

## Where the bucket goes

The index ID and the first column are the unit of bloom filters, of the row cache's windows and of the gateway cache's
invalidation, and stores find that prefix without a schema. These options were compared on paper; only the last was built.

| Option | Verdict |
| --- | --- |
| A hidden first column | The bucket would be the prefix: 16 bloom filter entries and 16 invalidation keys per index |
| One index ID per bucket | Meta, drops and the spill records count indexes, and a commit would name up to 256 of them |
| Bit-reversed keys | No ordered scan at all |
| The bucket in the unused tag values | One byte, but only 20 buckets |
| A tag and a bucket byte inside the first column | Two bytes a key. Stores change only in how they find the end of the prefix. |

The hash is taken over the column's key encoding, not over the value. That encoding is already equal for values that
compare equal, and a lookup converts its operand to the column's type first, so no type needs a rule of its own.

## Spans

The obvious design makes the column's encoder add the bucket. It is wrong for bounds: in `a = 1 AND (a, b) > (0, 5)` it
would intersect keys of two buckets. So spans are derived, intersected and sorted without buckets, and each finished span
then goes to one bucket if it has one first-column value, and otherwise to all. Since the spans keep their logical order,
`id IN (...) ORDER BY id` needs no merge. An interval is merged only when the plan uses its order.

## Placement

New ranges go to groups in rotation. With R ranges per bucket, the last ranges are R apart, and they all meet in one
group when R is a multiple of the group count. Neighboring groups can also share their stores. So meta sends the last
range of a bucket to the group whose stores have the fewest of them, over all indexes. Older logs have no bucketed keys,
and replay unchanged.

Limits: a descending first column receives ascending values in its first range, which is placed by rotation. Later moves
and `admin scatter` do not know about last ranges; a hot one is moved by load like any other.

## Cost

The shop with 2 million orders on 12 stores and 12 idle cores, without and with 16 buckets, alternated three times:

| | None | 16 buckets |
| --- | --- | --- |
| Load, thousand rows/s | 1,254 (1,239–1,324) | 1,182 (1,169–1,226) |
| `history` at 20,000 a second, CPU µs per query | 140 (133–144) | 159 (153–165) |

A batch of consecutive IDs reaches 16 ranges instead of two or three, so a load makes more prepares and seeks.

Queries read the same number of items with the same cache hit rates. Profiles on a busy machine put the hash, and the copy
of each finished span, at 2% of the gateway, so a span with a fixed first column now gets its bucket before its bounds are
built. Two single runs then and afterwards differed by -7% and +7%. The rest of the gap in the table is unexplained, and
the table was not measured again.
