# Which replica serves a read

## Problem

Any of three replicas can answer. The choice decides how many stores a gateway writes to per flush, and how many copies of a row are cached.

## Options

Zone-local ranks all stores once per gateway, its own zone first. Greedy cover (commit `56183e8`, removed in the next) prefers a store that the
batch already reads, and otherwise any replica. `newest`, 96 stores, 512 clients, no hot cache, shared machine, three alternated runs:

| Choice | Requests per query | Writes per query | CPU µs per query |
| --- | --: | --- | --- |
| Zone-local | 26.4 | 0.27, 0.28, 0.26 | 163, 168, 155 |
| Greedy cover | 26.5 | 0.76, 0.78, 0.58 | 258, 263, 178 |

Greedy cover saved no request, because this cluster had 32 disjoint copysets, of which a zone is already a minimal cover. With the overlapping
copysets of a larger cluster it would save some; that was not measured. It cannot win there either: with pacing the cost is the stores that
all queries together touch, and that is every store instead of a third.

A relay tier was not built. It only tied with pacing in the prototypes, and adds a hop to every stage.
