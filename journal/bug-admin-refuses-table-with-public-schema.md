# ordex admin did not find public.t

- **Found by:** a developer (a model).
- **Symptom:** A table name with the schema `public` was said not to exist.
- **Cause:** The catalog has those tables without a prefix.
- **Fix:** The name is also tried without it.
- **Test:** `TestSplitScatterMergeAndDecommission`.
- **Cost:** None.
