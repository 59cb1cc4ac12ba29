# Random schemas test backups and dumps

Hand-written cases had found the bugs of dumps one at a time. `internal/testing/roundtrip` runs random statements whose objects come from the
catalog, and keeps those that succeed, so it needs no model of the schema. It compares catalog queries and rows, since two equal dumps can omit the same thing.

- **On d01c3c0** all 6 seeds failed. Three showed known bugs: a grouped view that does not load, changed existing roles and schemas, lost grants of `public`, and names that PostgreSQL refuses. The dump of a fourth failed, and in two the test's own catalog queries did.
- **New bugs** that it found: [owned sequences](../bugs/moved-owned-sequence-breaks-dump.md), [the schema public](../bugs/dump-needs-original-public-schema.md),
  [repeated UNIQUE constraints](../bugs/postgres-drops-repeated-unique-constraint-of-dump.md), [regclass literals](../bugs/view-loses-relation-of-regclass-literal.md),
  [role names](../bugs/privilege-function-folds-role-name.md), and a default that names a view, which now follows the views in a dump.
- **Last long run:** 299 of the seeds 1 to 300 passed. Seed 220 differed only in the spelling of a backslash in a default, and passes since the test accepts both.
- **Not compared:** a sequence may skip values, a dump leaves the target's schema `public` in place, and a view whose owner is an existing role can have other privileges.
  Statements that name a missing object are skipped, since a view accepts a `regclass` literal of a missing relation, which PostgreSQL refuses.
