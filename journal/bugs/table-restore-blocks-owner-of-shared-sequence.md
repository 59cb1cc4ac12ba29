# A table restore blocked that of the table whose sequence it shares

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** After `restore --table credit_notes`, whose default calls `invoices_id_seq`, `restore --table invoices` failed with 42P07.
- **Cause:** The first created the sequence by itself, and the second found its name taken.
- **Fix:** A serial column reuses an existing sequence of its name that no column owns, and advances it. A sequence under another name would have given both tables the same IDs.
- **Test:** `TestTablesThatShareSerialSequenceAreRestoredInAnyOrder`.
- **Cost:** That column has an ordinary default, so inserts need a privilege on the sequence. An identity column still fails with 42P07.
