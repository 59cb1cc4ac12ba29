# Text search and GIN

Three of seven open-source shops were blocked by text search, and three by GIN.

## The stemmer

Stems that differ from PostgreSQL 18's, over Debian's word lists:

| Library | English, 104,186 words | Other languages |
| --- | --: | --- |
| `kljensen/snowball` 0.10.0 | 18 | Not compared |
| `blevesearch/snowballstem` 0.9.0, chosen | 12 | Danish, Dutch, Portuguese and Spanish 0; Italian 1; French 99; German 5,257 |

Snowball's own Go module was not available. The chosen library is generated from Snowball's sources, but dates from 2020. `english.go` adds the
later rule for words such as "added". Only `english` and `simple` are offered. The four languages without a difference need only their stop words.

Stemming and stop words took 55% of the profile of `BenchmarkParseDocument`, so stems are cached. Its allocations fell from 61 to 6.

## The scan of a GIN index

Only the last option was built, so the reasons against the others are estimates. The factor of 16 entries for one recheck is one too.

| Option | Why not |
| --- | --- |
| A bitmap of all matches, as in PostgreSQL | Primary keys are not dense, and a page would read every match before its first row |
| Read one term, and test the rows | Terms have no statistics, so it may be the most common one |
| Seek in the other terms for each key | A round trip for each key of the rarest term |
| Merge by primary key, and suspend a dense clause for a growing number of rows | Chosen. It reuses the merge of spans and keeps an order, but a search with several clauses must test its rows. |

The empty term costs one entry for each row. Without it, a join could not use the index, since any outer row may ask for `@> '{}'`.
