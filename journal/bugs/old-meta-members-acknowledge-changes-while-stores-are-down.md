# Old meta members acknowledged schema changes while all stores were down

- **Found by:** The developer of the fixes to recovery (a model), as what they leave.
- **Symptom:** After `admin recover`, the recovered members and the stores stopped, and three old members started. A restarted gateway created a table, which
  was gone when the others returned.
- **Cause:** Only [the stores tell old members](old-meta-members-acknowledge-lost-changes.md) of the recovery, and a new leader served everything if they did not
  answer within 0.5 s.
- **Fix:** It still serves registrations and reads then, but logs no request of a client until a majority of the stores, or of one group's, has answered.
  It asks all stores instead of nine, so that any group that can commit suffices.
- **Rejected:** Refusing snapshots too: reads from the last replica of a group would stop at an election.
- **Test:** `TestNewLeaderCommitsNothingUntilStoresConfirmItsHistory`.
- **Cost:** After an election while no group has a majority, schema changes, new blocks of sequences and the start of a gateway wait too. One call per
  store at each election.
