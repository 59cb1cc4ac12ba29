# An import accepted a truncated gzip file

Found by an independent tester of the code's assumptions (a model).

## Symptom

A file of two members that ended in the second one's header was imported with the first one's rows.

## Cause

The gzip reader of klauspost/compress returns a plain `io.EOF` inside a header's name or comment.

## Fix

The importer uses the standard library's reader.

## Test

`TestEveryCutInsideCompressedPartIsAnError` in tools/importer.

## Cost

The standard library's decompressor is slower. That was not measured.
