# The leader of a replaced epoch reported a deleted key as a duplicate

**Found by** an independent tester of epochs (a model). A leader and a follower were cut off from everything but one gateway, and the group was re-formed.
Through that gateway, an INSERT of a key that another had deleted gave 23505, 10 times of 10.

**Cause.** Meta refuses commits of an old epoch, but nothing compared the epoch of a refusal with the gateway's view.

**Fix.** `LeaderCall` treats every outcome of an epoch that its latest view has replaced as "not the leader", and tries the next replica. That covers
duplicates, conflicts, blockers, skipped locks and accepted prepares. Redirections and answers to leader probes carry the replica's term, so the old replicas cannot
draw the hint back. The view can be older than the statement, so a duplicate is reported only after a refresh of the view, and gives 40001 if its epoch was replaced.

**Tests.** `TestLeaderOfAReplacedEpochIsNotBelieved` and `TestAnswersToProbesHaveTheTerm`. `TestDuplicateIsReportedOnlyFromTheCurrentEpoch` covers the refresh.

**Cost.** One round trip to meta before a duplicate is reported for a transaction's first flush. Later flushes already had two.
