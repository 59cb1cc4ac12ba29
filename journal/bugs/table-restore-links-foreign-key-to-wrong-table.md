# A restored foreign key referred to the wrong table

Found by an independent tester of backups (a model).

## Symptom

With a `search_path` that starts with another schema, the key referred to that schema's table, whose deletions then cascaded.

## Cause

The key's SQL omitted `public.`, and ran under the session's search path.

## Fix

The SQL qualifies every name.

## Test

`TestRestoredTableUsesTheRightExistingObjects` in tools/backup.

## Cost

None.
