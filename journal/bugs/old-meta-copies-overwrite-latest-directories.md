# Old copies of meta overwrote its latest directories

- **Found by:** An independent tester of the fixes to recovery (a model).
- **Symptom:** Four members ran on old copies, and their leader asked for the latest directories. Each member that then started on one lost its log, and no
  abandoned checkpoint was saved. `admin recover` continued without the later tables.
- **Cause:** The copies had begun a later epoch, and their leader still admitted members.
- **Fix:** A leader that is found outdated before it has served makes its voters promise the last epoch of the timeline. Such members count as down.
  `admin recover` refuses to continue from one while another member has a later timestamp.
- **Rejected:** Only refusing admissions: the next epoch would still take a copy as its source. Letting the copies join later: their terms can equal those of the
  latest log, so a divergence could go unnoticed.
- **Test:** `TestOldCopiesOfMetaDoNotOverwriteItsLatestDirectories`.
- **Cost:** It needs cluster version 5. The mark is on disk, so rolling back the stores afterwards does not resume meta. A member that joins before any store has
  answered needed [another fix](old-meta-copies-run-unchecked-before-stores.md).
