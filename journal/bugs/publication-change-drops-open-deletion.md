# A publication change dropped an open deletion

- **Found by:** An independent tester of logical replication (a model).
- **Symptom:** A `DELETE` of a keyless table that was open while the table joined a publication never reached the subscriber.
- **Cause:** The write was checked under the publications of its statement, and decoded under those of its commit.
- **Fix:** The commit of a publication change locks each table whose publication differs, and [a writer with an earlier snapshot is refused](large-catalog-prevents-change-of-publication.md).
- **Test:** `TestPublicationChangeWaitsForWriters`
- **Cost:** That commit waits for open writers, and new ones wait for it. A REPEATABLE READ writer with an earlier snapshot gets 40001.
