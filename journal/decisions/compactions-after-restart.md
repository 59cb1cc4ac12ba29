# Deferring compactions across a restart

This entry was written from the code. There is no record of this change's own gain, or of other options that were built.

**Problem.** During a [large write](large-writes.md), a store lets level 0 grow to between 8 and 48 sublevels, since merges will soon delete most of what a compaction would rewrite.
That state is only in memory. A restarted store would begin all the deferred compactions at once, while it needs its cores and disk to catch up.

**Choice.** A store that opens an existing database acts as if a large write had just ended (`resumeDeferral` in `internal/store/disk`). So it defers compactions for 30 s, and needs no record on disk.
As after any large write, nothing is deferred while:

- bulk work is being paced for queries,
- level 0 is at the depth limit of a load,
- a caller such as `admin erase` waits for a compaction, or
- the disk is small.

**Cost.** Every restart defers them, also one that follows no large write. Meanwhile a search of the delta reads more sublevels.
