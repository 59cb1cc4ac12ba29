# A past read exposed a dropped table through a replaced view

- **Found by:** An independent tester of backups and change streams (a model).
- **Symptom:** A view was replaced by a harmless one and then granted. With `ordex.read_time`, the grantee read the former query, and so a
  dropped table on which it never had a privilege.
- **Cause:** `AdoptPrivileges` gave each past view the present grants, whatever its query was.
- **Fix:** A past view has no grants if its query or dependencies differ from the present ones, or if it reads such a view. Its present
  owner keeps access, since the query runs with that role's privileges anyway.
- **Rejected:** Comparing versions: `GRANT` changes them too.
- **Test:** `TestReadTimeGivesNoGrantOnReplacedView`.
- **Cost:** A grantee cannot read a view as it was before its last change.
