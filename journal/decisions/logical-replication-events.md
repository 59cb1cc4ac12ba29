# Events instead of net effects

## Problem

The [publisher](logical-replication-publisher.md) derived each commit from its index entries and its catalog. Independent testers found more than a dozen ways in which a subscriber then
lost rows or stopped. Half needed the order of the statements, and the others the table or the publications that a statement had seen. The change log had neither.

## Options

The rejected options were not built, so their reasons are arguments.

| Option | Why or why not |
| --- | --- |
| The writer logs each changed row of a published table as an event, and a commit with schema changes adds the definitions that its statements used (chosen) | The stream equals PostgreSQL's, so no rule has to predict what a subscriber accepts. Events are old rows, so the stores and meta do not change. |
| Refuse each commit whose net effect a subscriber could not apply | It refuses ordinary migrations. It cannot publish a row that is inserted and deleted, tell a change of a key from a deletion, or order the rows of one table by their references. |
| Events without the new row, which the index entry has | The intermediate values of a swap or an outbox are in no entry. |
| Lock the tables at `ALTER PUBLICATION`, and not at its commit | A transaction that prunes with `publish` turned off would stop all writers, although it changes nothing in the end. |

## What failed

The last update of each key first got the committed value, which an escrow update needs. The comparison with PostgreSQL showed that this published a later write, which
followed `ALTER PUBLICATION ... DROP TABLE`. Only an update that may use escrow gets it.

The event of a `TRUNCATE` first went to the former primary index. An independent tester (a model) showed that a published table in a lost group could then not be truncated. It goes to the new index.

## Cost

A row of a published table is written twice to the stores' logs, the change log and a continuous backup. The copy does not count toward `ordex.max_transaction_size`.
Sixteen clients inserted an order and updated one escrow row, in alternating runs of 5 s on a machine with other load: 2,285, 2,299 and 1,666 transactions a second with a
publication, and 2,074, 1,686 and 1,607 without. That noise hides the cost. The net effects remain in the code for the commits of cluster version 4.
