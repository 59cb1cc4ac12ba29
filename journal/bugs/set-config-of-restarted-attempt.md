# A discarded attempt kept its set_config

- **Found by:** An independent tester of writes (a model).
- **Symptom:** After a restart, a setting had the changes of both attempts.
- **Cause:** Neither a restart nor a retry restored the settings.
- **Fix:** Both restore those of the statement's start.
- **Test:** `sql/transaction/testdata/isolation.txt`: "a restarted statement keeps no setting of its first attempt".
- **Cost:** None.
