# Page indexes of long keys exceeded the memory limit

- **Found by** an independent tester of storage (a model).
- **Symptom.** An idle store with 532 MiB of files had 282 to 379 MiB resident under a limit of 128 MiB.
- **Cause.** The separator between two pages repeats what their keys share, here 3,000 bytes, and all separators are in memory.
- **Fix.** A writer extends a page until it is 32 times as large as the memory of the next separator. In memory, separators share a first part of 64 bytes or more,
  which also shrinks the indexes of existing files. The format is unchanged.
- **Tests.** `TestIndexOfLongKeysIsSmallAndFindsEveryKey` and `TestSeparatorsShareTheirLongPrefixes` in `data/segment`.
- **Cost.** Where adjacent keys share over 128 bytes that other keys do not, a read of one key takes a larger page, up to about 128 KiB.
  Page indexes still grow with the data: by about a 32nd of it at worst, and by more in existing files with few pages for each long prefix, until those are merged.
