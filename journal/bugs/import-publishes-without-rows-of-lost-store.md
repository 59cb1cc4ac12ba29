# An import was published without the rows of a lost store

- **Found by** an independent tester of epochs (a model).
- **Symptom.** `ordex import` exited with 0, with 400,000 of 600,000 rows in the table and another number in its index.
- **Cause.** One gateway removed the parts that had lost entries while a slower one sealed the job with them. The build noticed the lost runs, found
  no part to ask for again, and took that for success. Nothing checked the work before the publication.
- **Fix.** From cluster version 3, a seal carries a digest of its parts, and meta refuses it if they have changed. At any version, a round
  that lost a store fails with 40001 unless the job's parts are the sealed ones. Two guards are independent of that logic: the entries of the attached
  partitions must equal those that the senders counted, and an import, index build or restore succeeds only with all its planned steps. A store also counts
  what leaves its sorter. The gateway makes these checks on meta's record, so no logged command changes its meaning.
- **Tests.** `TestSealExpectsItsParts`, `TestBuildFailsIfLostRunsBelongToARemovedPart` and `TestJobSucceedsOnlyWithAllStepsAndEntries` fail without the
  fix, and the model's `TestImportSeal` finds the old bug. In a build that printed a refused seal, each of the script's four rounds printed one.
- **Cost.** Two more reads from meta for each build, and one field in a logged update.
- **Rejected.** Comparing steps alone, by reading: a seal plans no step for the partitions of a store that it cannot count.
