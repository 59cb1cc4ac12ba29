# A dump of deeply nested views did not restore

- **Found by:** An independent tester of clients (a model).
- **Symptom:** A view that expands to over half of the limit of 2,000 queries gave 54001 at the restore of its dump. Release 0.4 restored it.
- **Cause:** A dumped view is first bound on trial, whose queries and columns also counted toward the limits.
- **Fix:** Each trial restores all counts.
- **Test:** `TestDumpedViewNearTheLimitOfQueriesIsCreated`, which fails without the fix.
- **Cost:** None.
