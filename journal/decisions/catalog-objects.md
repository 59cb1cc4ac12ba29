# Schemas, sequences, views and roles

**Problem.** `pg_dump` piped to `psql` gave 54 errors, Drizzle's migrator needs a schema, and every client was the superuser. Each missing
kind of object needs a stored format, transactional changes, dependencies, plan invalidation and a place in backups.

## One mechanism

Meta stores an object as it does a table without indexes: a name that it keeps unique, a version, and opaque bytes. Its state machine did
not change. A separate list of objects in meta was not built, since it would repeat the compare-and-set, the feed and the checkpoint.

One transaction can create a view while another drops a column that the view reads. Requiring an unchanged catalog version at the commit
would fail migrations after any `ANALYZE`. Instead a new dependency gives its target a new version, so only transactions that concern that target
conflict. That needed one more change: a version that writers need not know of used to admit writers of only the version before it, so two `GRANT`s would have failed them.

## Views

A view must survive renames and added columns. PostgreSQL stores a bound tree. Rewriting the text on each rename would need an analysis of
`USING`, `NATURAL` and `*`. So the text never changes, and the view records the ID and the column names of each relation, which the binder
then offers. Only printing a view rewrites it, by wrapping a changed table in a projection.

## setval

Gateways reserve blocks of a counter in meta. Resetting the counter would leave those blocks in use. A new counter, as `TRUNCATE` uses,
needs the old one dropped, and a session with an older catalog would then start it again from 1. So the counter only ever rises, and the
descriptor says from which of its values on a new first value applies. A block from below that is discarded. The price is that `setval`
is a catalog change.

## Privileges

A plan lists what it needs, and the session checks that wherever it fetches a plan, so all roles share plans. The rights of a view's
owner are the same for all sessions, and are checked when planning. Schema statements check ownership in the functions that resolve
names, so a new statement is refused unless it chooses otherwise.

## Cursors WITH HOLD

PostgreSQL copies their rows to a file at the commit. A gateway has no disk, and Django uses them for results of any size. A cursor
already has a snapshot of its own, so it just continues. That fails only for the transaction's own writes, which get a later timestamp,
and so only then are the rows copied.
