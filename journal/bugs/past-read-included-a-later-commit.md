# A past read included a later commit

- **Found by:** An independent tester of backups and standbys (a model).
- **Symptom:** A read at `ordex.read_time` showed rows that a query after that time had not seen, and two reads of one time differed.
- **Cause:** A commit had the time of its proposal, but became visible a replication later. A read also answered for a time whose entries
  were not applied yet.
- **Fix:** From cluster version 5 on, meta's leader reads the clock when it applies an entry, and its next entry carries that sample to all
  members. Until then it answers from its own samples. If it fails first, [its successor refuses the uncertain times](past-read-includes-later-commit-of-failed-leader.md).
- **Rejected:** Making each snapshot wait for the entries in flight would add a replication to every read. Keeping the samples only on the
  leader would change the answers at each election.
- **Test:** `TestPastReadHasExactlyTheCommitsThatWereVisible`.
- **Cost:** A new format of meta's entries, with 2 bytes and 16 for each sample. Each proposal takes two mutexes, and each proposal and
  applied batch reads the clock three times. Its speed was not measured.
