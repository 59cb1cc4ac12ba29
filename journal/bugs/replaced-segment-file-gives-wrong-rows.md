# A segment file with the contents of another was served

**Found by** an independent tester of storage (a model). After one file was overwritten with another of the same store, `count(*)` silently lacked up to 15,000 of 300,000 rows.

**Cause.** The pages' checksums are seeded with the salt in the file's own footer, and only the scrub compared the file with its name.

**Fix.** A store keeps an empty marker file for each segment, named by its checksum, its salt and its footer's CRC. It adds the marker when it has written or
received the file. At a start, a file without its marker is hashed. If that fails, it is damaged and has no index, so no read, merge or copy can use it, and the repair fetches it again.

**Options.** Hashing every file at every start reads the whole disk. A fingerprint in the lists changes a format and the log commands that name files,
and leaves existing files unprotected. d01c3c0 ignores the markers, and a stale or missing one only costs a hash.

**Tests.** `TestFileWithTheContentsOfAnotherIsNotOpened` and `TestMarkerSavesTheHashAndIsRemovedWithItsFile`.

**Cost.** The first start on a directory of d01c3c0 reads every segment once, 16 at a time, before the store serves (not timed). Each segment takes one more
inode. A file that has both lost its marker and a damaged page is unreadable as a whole until it is repaired.
