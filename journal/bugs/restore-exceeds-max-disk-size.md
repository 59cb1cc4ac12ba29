# A restore exceeded --max-disk-size

Found by an independent tester of the operator's tools (a model). A restore wrote 135 MiB into stores that were limited to 64, and could succeed that way.

Each file was admitted against a size of the directory that was up to a second old. The fix, test and cost are those of [the compaction that exceeded the limit](compaction-exceeds-max-disk-size.md).
