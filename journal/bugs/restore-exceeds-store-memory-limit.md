# A restore took a store past its memory limit

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** Stores exceeded a `--memory-limit` of 160 MiB while they restored 30 tables of 8 MB.
- **Cause.** Each step reads whole files into memory, and nothing bounded the steps of a store but ten for each restore.
- **Fix.** A store runs one step for each 24 MiB of its sort memory, and at least one. A step gives up its files before it waits for its attachment.
- **Test.** `TestStoreStaysWithinItsLimitWithConcurrentRestores`. The peak of its busiest store was 1,095 MiB before and 105 MiB after, in one run each.
- **Cost.** A store with less than 3.75 GiB of memory runs fewer than ten steps at once. Speed was not measured.
