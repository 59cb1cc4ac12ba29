# A store got another ID as a survey ended

- **Found by:** An independent tester of the fixes to recovery (a model), by reading. Another one reproduced it on real processes, in 4 of 5 runs.
- **Symptom:** At cluster version 4, a store that had joined in the lost entries restarted during `admin recover --confirm`. Meta registered store 6 as store 4, and from then on
  refused both at every start, although closed groups needed their replicas.
- **Cause:** While meta is behind, a registration passes without a check, since the state machine then keeps the store's ID. One that followed the pending command that ends that state
  got the next ID. Both the survey and a search that adds groups propose that command.
- **Fix:** The survey does not propose its end while a registration is pending, nor check one until that is applied. While the search adds groups, a store retries.
- **Test:** `TestStoreGetsNoOtherIDWhileTheSurveyEnds` and `TestStoreRetriesWhileTheSearchAddsGroups`.
- **Cost:** A registration can wait for two more commits of meta, and a survey for the pending registrations.
