# A subscription with origin = none was refused

- **Found by:** An independent tester of logical replication (a model).
- **Symptom:** `CREATE SUBSCRIPTION ... WITH (origin = none)` failed with 42P01.
- **Cause:** The subscriber's query needs `pg_subscription_rel` and `pg_partition_tree`.
- **Fix:** Both exist, without rows.
- **Test:** `TestSubscriberAppliesRandomTransactions`
- **Cost:** None.
