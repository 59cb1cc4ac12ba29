# ordex admin did not find public.t

- **Found by:** a developer (a model).
- **Symptom:** A table name with the schema `public` was said not to exist.
- **Cause:** The catalog has those tables without a prefix.
- **Fix:** The name is also tried without it.
- **Failed attempt:** Changing only the lookup made `admin check` examine no table and report no problem, since it compared the name again.
- **Test:** `TestSplitScatterMergeAndDecommission`.
- **Cost:** None.
