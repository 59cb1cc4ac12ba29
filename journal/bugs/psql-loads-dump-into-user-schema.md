# psql loaded a dump into the wrong schema

Found by an independent tester of backups (a model).

## Symptom

With a schema named like the loading user, the tables of `public` were created there.

## Cause

The dump omitted `public.` and set no search path.

## Fix

A dump sets `search_path`, `client_encoding` and `standard_conforming_strings`.

## Test

`TestLoadIgnoresSearchPathOfSession` in tools/dump.

## Cost

None.
