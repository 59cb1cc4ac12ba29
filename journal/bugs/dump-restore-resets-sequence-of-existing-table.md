# A dump restore reset the sequence of an existing table

Found by an independent tester of backups (a model).

## Symptom

After `orders` was renamed and kept, a restore moved its sequence back and took it over, and both tables then generated keys that they held.

## Cause

CREATE TABLE chose a free name for the new sequence, while the dump's `setval` and `OWNED BY` used the original one.

## Fix

`ordex restore` refuses a table whose sequence has the name of an existing relation, also in older dumps. For psql, a dump sets a sequence through its column, and alters a serial's sequence only if it has options.

## Test

`TestLoadLeavesSequenceOfRenamedTable` in tools/dump, against Ordex and PostgreSQL.

## Cost

None. Under psql, the options and grants of a sequence still go by name, as in the output of pg_dump.

## Attempts that failed

Naming every sequence in CREATE TABLE was rejected: psql continues after the error, and the `setval` would still reach the old sequence.
