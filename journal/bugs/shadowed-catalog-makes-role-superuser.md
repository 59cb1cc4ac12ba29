# A role's view hid a system catalog

Found by an independent tester of operations (a model).

## Symptom

A view `ordex_dump_statements` in `public` chose the statements of the superuser's dump, and one named `pg_stat_activity` ran with the superuser's privileges.

## Cause

Name resolution tried the search path before `pg_catalog`.

## Fix

`pg_catalog` comes first for every statement, unless the search path names it later, as in PostgreSQL. Stored views keep their system relations. The dump qualifies its queries, and refuses a definition that is not exactly one statement.

## Test

`TestRelationsWithNamesOfSystemCatalogsHideNothing` and `TestOnlySingleStatementsAreWritten` in tools/dump.

## Cost

A table with the name of a system relation must now be qualified.
