# An error at Sync leaves psycopg in pipeline mode

- **Found by:** An independent tester of transactions (a model), as a lead.
- **Symptom:** If a deferred foreign key meets `lock_timeout` at a pipeline's Sync, psycopg reports "cannot exit pipeline mode while busy".
- **Not a bug of Ordex:** The same script gives the same error with PostgreSQL 18.
- **Cost:** None, without a change.
