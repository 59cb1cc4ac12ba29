# A large catalog takes a gateway past its memory limit

- **State:** Open. 0.4 has it too.
- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** With 400 tables of 1,000 columns, a gateway without clients had 262 MiB at `--memory-limit=128MiB`. At 256 MiB, it had 423 MiB with 698
  such tables, and 345 MiB while it started with 920 views of 130 KB. Statements still succeeded, but a container of that size would end every gateway.
- **Cause:** `Manager.DecodeCatalog` decodes all definitions, which takes about 0.5 KB per column, outside the pool. The catalog's only limit counts
  encoded bytes, and does not depend on any gateway's memory.
- **Tried:** No fix. A limit from the memory of the gateway that runs the DDL would refuse schemas that work today, and would not protect a smaller gateway.
  Subtracting the catalog from the pool would refuse queries that work today, and cannot make room for a catalog that exceeds the limit by itself.
- **Left to try:** Decode columns on demand, into a bounded cache. Every caller of `ListEntries` and `ListTables` holds all tables at once, so
  each must then visit them one at a time.
- **Cost:** None, without a fix.
- **Test:** The expected failure `catalog_exceeds_gateway_memory_limit`.
