# The fence of the source's sequences

**Problem.** After `migrate cutover`, a stale client of the source must get no value that Ordex gives too, and the source must stay undamaged. The fence alters each
sequence's bounds, start and increment, and four rounds of fixes to it each caused new bugs. The alternative alters no value or option: it renames each sequence, and
revokes its privileges. The comparison is by reasoning from PostgreSQL's rules and the tests in `fence_sequences_test.go`. The alternative was not built.

| Case | Altered options | Renamed, without privileges |
| --- | --- | --- |
| `nextval('name')` | 2200H, or beyond the range | 42P01 |
| By OID, as with `pg_get_serial_sequence` or a view, for an ordinary role | The same | 42501 |
| By OID, for a superuser, `pg_write_all_data`, or a superuser's `SECURITY DEFINER` function | The same | **A value of Ordex** |
| An admitted writer's default (`TestFenceIsDroppedDespiteLogOfSchemaChanges`) | Beyond the range | **A key of Ordex**, whose row then stops the subscription. An ordinary role's `serial` gets 42501. |
| An event trigger that names a sequence (`TestEventTriggersOfSourceDoNotStopCutover`) | Works | Each schema change fails |
| `ALTER SEQUENCE` in both databases (`TestFenceKeepsLaterOptionsOfSequences`) | Kept. A new value or increment ends the fence until `cutover` is repeated. | 42P01 under the old name, and exact under the new one |
| `TRUNCATE ... RESTART IDENTITY`, rollback, cycling, bounds, a full range | A special case each | No code |
| A `smallint` sequence, and an event trigger | **Values of Ordex** after about 32,750 calls | As above |
| A sequence that is created later | **Values of Ordex** | **Values of Ordex** |
| The fence is dropped without its restoration | Options are lost | Names tell the originals. Privileges are lost. |

**Choice.** The altered options stay. Renaming needs less planning, but still a record of the privileges, and both ways to restore. It also gives Ordex's values to an
application that connects as a superuser and uses `pg_get_serial_sequence`, and to each admitted writer.

**Instead,** the fence [outlasts the migration's role](../bugs/drop-of-migration-role-leaves-sequences-fenced.md) where it safely can, has
[bounds that no user chooses](../bugs/failback-reverts-unused-bound-of-sequence.md), and [needs no lock per table](../bugs/drop-of-fence-exhausts-lock-table.md) to be dropped.
