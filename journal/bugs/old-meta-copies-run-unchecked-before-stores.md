# Old copies of meta run unchecked before a store answers

- **Found by:** An independent tester of the fixes to recovery (a model), as what two fixes leave.
- **Symptom:** Four members start on old copies while all stores are down. A fifth that joins on its latest directory is overwritten. If the copies lack only a few
  timestamps and meta elects another leader before a store answers, it then serves without those commits.
- **Cause:** Only the stores can tell that the copies are old. Until then the leader admits members, and publishes that stores are silent.
- **Open:** [The mark](old-meta-copies-overwrite-latest-directories.md) and [the comparison at the election](old-meta-overtakes-timestamps-of-stores.md) need a store that answers the first leader.
- **Left to try:** Replicate the timestamp of the last confirmed state, so that later leaders compare with it. Let a member save its unapplied entries before a later epoch replaces them.
- **Test:** `old_meta_copies_run_unchecked_before_stores.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
