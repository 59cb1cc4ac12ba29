# A new publication misses a write to a table that is created during its commit

- **Found by:** The developer of the fixes to logical replication (a model), as what they leave.
- **Symptom:** A table was created and written during `CREATE PUBLICATION ... FOR ALL TABLES`. The writer then wrote an older table, and committed after the
  publication. The slot had one of its two inserts.
- **Cause:** By reading: the publication locks the tables of its last catalog check, so it does not wait for the writer of a later one, which logs no event. A
  publication for a schema has the same gap, and one that a physical restore adds waits for no writer.
- **Open:** [Waiting for open writers](publication-change-drops-open-deletion.md) closed the case of existing tables. Nothing was tried for new ones.
- **Left to try:** A precondition in meta that the set of tables is unchanged at the publication's commit.
- **Test:** `publication_misses_write_to_concurrently_created_table.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
