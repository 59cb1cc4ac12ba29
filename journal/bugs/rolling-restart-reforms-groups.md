# A rolling restart re-formed groups

- **Found by:** `TestRollingRestartBehindHAProxyFailsNoRequest`, in a full CI run on an overloaded machine.
- **Symptom:** A store got SIGTERM as soon as `admin status` showed no under-replicated group. Writes then waited for about 7 s, and open transactions got 40001.
- **Cause:** A restarted store joins under a new Raft ID. The leader promotes that ID, and then removes the old one. In between, the group has four voters and needs all three stores,
  but meta counted three healthy stores and reported it as fully replicated. If the next store stopped before the removal committed, the group lost its quorum, and its re-formation ended all row locks.
- **Fix:** Meta does not count a store as healthy while the leader reports two voters on it.
- **Test:** `TestGroupIsUnderReplicatedUntilEarlierIncarnationIsRemoved`, which was seen to fail without the fix. A variant of the rolling restart restarted only the stores, three times each.
  Six of its clusters ran at once beside 50 busy loops on four cores, ten runs for each binary:

  | Binary | Restarts that began before the previous removal | Runs with a re-formation and 40001 |
  | --- | --- | --- |
  | 3c7e0ddc | 42 of 80 | 3 of 10 |
  | c0ea7ba0 | 44 of 80 | 1 of 10 |
  | With the fix | 0 of 80 | 0 of 10 |

- **Cost:** After a store's restart, a group counts as under-replicated until one more change of its membership has committed.
