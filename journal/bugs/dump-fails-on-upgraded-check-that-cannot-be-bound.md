# A CHECK that cannot be bound failed the dump

- **Found by:** an independent reviewer of the fixes to dumps (a model).
- **Symptom:** After d01c3c0 had dropped a table's last column of an enum to which a `CHECK` casts, the dump failed with an error that named no table.
- **Cause:** Since f760856 the gateway compiles all constraints to find the mutable ones, and returned the first error.
- **Fix:** Such a constraint is added after the rows, like a mutable one. PostgreSQL accepts it. Ordex cannot bind it, so `ordex restore` leaves it and its comment out, with a warning.
- **Test:** `TestTableWithUnboundCheckIsRestored`.
- **Cost:** The restored table lacks that constraint, and accepts writes, which the source refuses. psql reports an error for it, after the rows.
