# A copy of a cluster wrote to the stores of the original

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** Copies of all directories started at new addresses. `DELETE` and `DROP TABLE` in the copy deleted the original's rows.
- **Cause:** The copied meta had the cluster's ID and the original stores' addresses. Only stores were checked for copies.
- **Fix:** A store tells a new leader which members answer its heartbeats. If none is the leader's, that serves nothing, and asks again after 3 s. While
  the original meta is down, [the stores' timestamps](meta-on-old-copies-serves-outdated-rows.md) stop a copy that is behind.
- **Rejected:** Exiting: all members may just have moved to other addresses.
- **Test:** `TestCopyOfMetaServesNothingWhileItsStoresFollowTheOriginal`.
- **Cost:** A meta whose members all change their addresses at once resumes up to 6 s later.
