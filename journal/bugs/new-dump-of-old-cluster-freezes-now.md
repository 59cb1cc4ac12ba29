# A new dump of an old cluster froze 'now'

Found by an independent tester of the fixes to dumps (a model). It was never released.

## Symptom

This build's `ordex dump` of a d01c3c0 cluster restored with defaults, checks and views whose `'now'` kept the time of the restore.

## Cause

The [fix for old dumps](old-dump-freezes-now.md) recognized them by their first lines, which the tool writes. The definitions come from the gateway.

## Fix

Every restore keeps such literals advancing. A current gateway dumps none that is meant to be resolved.

## Test

`TestClockLiteralsOfLegacyDumpKeepAdvancing` in tools/dump.

## Cost

None.
