# A row filter ignored cancellation

- **Found by:** An independent tester of logical replication (a model).
- **Symptom:** A slow `WHERE` of a publication outlasted `statement_timeout` and `pg_terminate_backend`, and kept its slot active. A long `publication_names` list did too.
- **Cause:** Filters were evaluated without an interrupter, and the loops over the names checked nothing.
- **Fix:** All three check the statement's context, and repeated names count once. The list can have 1 MiB.
- **Test:** `TestTimeoutEndsRowFilter`, `TestLongListOfPublicationNames`
- **Cost:** None.
