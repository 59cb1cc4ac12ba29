# Values, keys and their codecs

## Problem

A `newest` page has 350 values, and the whole page may cost about 40 µs. At 25 ns and one allocation per value, output
alone would take a fifth of that. The store must also find key prefixes and filter rows without a schema.

All times are from Go benchmarks on one AMD EPYC thread of a machine with a load average of 45 to 80, where the same code
varies by a factor of two with the load on the sibling thread. Old and new ran alternately.

## Output: pgtype, or functions on a 16-byte Datum

| ns per value (3 runs) | pgtype, with a cached plan | Own functions |
| --- | --- | --- |
| `bigint`, binary | 24 to 28, 1 allocation | 3.9 |
| `bigint`, text | 42 to 62, 1 allocation | 9.2 |
| `timestamptz`, binary | 34 to 46, 1 allocation | 2.6 to 3.3 |
| `timestamptz`, text | 123 to 147, 1 allocation | 46 to 57 |

pgtype takes each value as an interface, which allocates. It is also a client's codec: it parses what a server prints, not
what users type, and has no SQLSTATEs. So it supplies only the OIDs.

`numeric` is kept in PostgreSQL's binary format, so comparison and binary output (7 ns) decode nothing. Its text output
(26 to 28 ns) is no faster than apd's (21 to 24 ns, from an already decoded value). Arithmetic uses apd's big integers.

## Each optimization alone (5 runs)

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Decode a 7-column row in one loop, with no call per field | 76, 76, 34, 77, 77 ns | 33, 29, 27, 41, 47 ns | Yes |
| Print an integer eight digits at a time | 22, 23, 23, 12, 17 ns | 10, 10, 10, 10, 11 ns | Yes |
| The same for the digits of a timestamp | 59, 60, 58, 40, 49 ns | 57, 58, 58, 59, 63 ns | No |
| Quoted CSV: count quotes to find the line's end, and slice a plain quoted field | 0.73 to 1.6 million rows/s | 1.7 to 2.5 million | Yes |

The guess that digits dominate a timestamp's text was wrong. The chain of divisions in the calendar is the next suspect;
it was not pursued, since drivers that care use the binary format. Text COPY parses 1.9 to 2.8 million such rows a second,
and binary COPY 7.2 million (one run).

## Keys

Integers have variable length, so an `orders_by_customer` key of a 2-million-order shop has about 19 bytes, against 31 with
a tag and 8 bytes per column (computed). All widths share one encoding, so a join of `integer` with `bigint` converts
nothing. Text needs no escapes because NUL is refused on input. Keys that lose information (`1.0`, `-0`, `24 hours`) repeat
their column in the value, which spares those types a key decoder.

## Pushdown

The store rebuilds a filter with the gateway's own expression constructors. A separate bytecode might be faster, but would
define every comparison twice; it was not built. The first version refused `float_column > 49.5` and
`created_at >= current_date`, because converting the operand can fail or needs the time zone, and such scans sent every row
to the gateway. Now the gateway converts the operand.
