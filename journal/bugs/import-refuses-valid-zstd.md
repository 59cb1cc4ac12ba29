# An import did not recognize the files of pzstd

Found by an independent tester of the code's assumptions (a model).

## Symptom

A zstd file that starts with a skippable frame was parsed as text.

## Cause

Only the signature of a data frame was known.

## Fix

The signatures of skippable frames count too.

## Test

`TestEveryCutInsideCompressedPartIsAnError` in tools/importer.

## Cost

None.
