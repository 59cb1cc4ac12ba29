# An open CREATE committed into a recreated public schema

- Found by: a review of the earlier fix (a model).
- Symptom: a role got a table in a new schema `public`, in which it had no CREATE privilege.
- Cause: the commit required only that a schema of that name exists.
- Fix: the commit, and each move to a later snapshot, require the ID that the schema had at the CREATE.
- Test: `TestNewMemberDoesNotCommitIntoRecreatedPublicSchema`.
- Cost: such a transaction gets 40001.
