# The second execution of a hash join dropped rows

- **Found by:** An independent tester of queries (a model).
- **Symptom:** A report with a hash join that had run in workers counted about 110,000 of 200,000 rows when it ran again and memory became short. There was no error.
- **Cause:** The operators of a section belonged to two pipelines, so each was closed twice. The count of a hash table's users stayed at -1 in the recycled query, and the next execution discarded the table while workers probed it.
- **Fix:** The section alone owns its operators. A query is recycled only if its shared counters and flags are those of a new one, so never after a panic, which could leave it speculative. Builds with invariants assert that. Two related risks came from reading: a section that stops its workers repeats their input and skips a number of rows. It therefore keeps the workers' hash tables until it closes, and has no scan of an inverted index, whose surplus rows depend on replies.
- **Test:** `TestRepeatedHashJoinKeepsItsTableWhenMemoryIsShort`, which did not end without the fix, and `TestQueryIsNotReusedAfterPanic`. Every test of package `exec` checks the closed query.
- **Cost:** A join that looks rows up in a GIN index gets no workers.
