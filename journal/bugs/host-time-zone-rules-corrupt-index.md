# The host's time zone rules corrupted indexes

- **Found by** an independent tester of assumptions (a model).
- **How it showed:** with two versions of `tzdata` in a cluster, an index on `AT TIME ZONE` missed rows, accepted duplicates and returned a deleted row.
- **Cause:** `time.LoadLocation` prefers the host's files to the copy of `time/tzdata`.
- **Fix:** the binary embeds IANA release 2026c and reads the host's files only for `localtime`. Go's own copy cannot be read apart from the host's, and is at 2025c, which has outdated rules for America/Vancouver. The library `4d63.com/tz` was last released in 2020. So the archive is in the repository, and `scripts/update-time-zones` replaces it.
- **Test:** `TestZonesIgnoreHostAndLetterCase`.
- **Cost:** new rules need a new release. Indexes that were built with other rules need `admin check` after the upgrade. Refusing `localtime`, `posixrules` and `right/...` was undone, because it broke [stored definitions](upgrade-breaks-stored-expressions.md). So an index on the zone `localtime` still depends on the host.
