# Concurrent commits gave two objects one name

- **Found by:** Independent testers of the catalog fixes (models).
- **Symptom:** Both transactions committed in 39 of 40 tries: a table or view beside an enum, and a column's sequence beside another relation. The sequence then silently had another name. Queries, backups and dumps still worked in Ordex, but PostgreSQL refuses a dump with such an enum.
- **Cause:** Meta compared only the names of entries and indexes. The gateway compared the others only for a new member of a schema, not for a rename, and before the commit rather than in it.
- **Fix:** Each entry lists its implicit names, and a transaction, online index or restore lists the names that it adds. The gateway compares those with a new snapshot, and from cluster version 3 meta refuses the commit if another entry has one (`ddl/added_names.go`).
- **Test:** `TestOnlyOneTransactionTakesAName`. `TestTableThatSharesItsNameWithAnEnumCanBeAltered` guards earlier duplicates, and passed before too.
- **Cost:** Two new fields, and one more snapshot for a commit that only renames. The later commit gets 40001. At version 2, and for a change above 44 MiB, which has no room for the names, only the gateway compares them, so commits within the same instant can still collide.
- **Rejected:** Unique implicit names in meta would refuse every change of a catalog with an earlier duplicate. Requiring the catalog's version fails unrelated migrations. A lock of all names lets one paused gateway stop all DDL.
