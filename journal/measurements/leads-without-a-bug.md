# Leads that showed no bug

Testers (models) suspected these from reading, or saw them once. Each was tried once on `81c2f02d` with `ordex local`, unless it says otherwise.
A lead that was confirmed has a file in [bugs](../bugs).

| Lead | What was tried | Result |
| --- | --- | --- |
| `backup stop` in a copy of a cluster ends the original's archive | Copied all directories of a stopped cluster. The original archived four more commits and stopped. The copy wrote rows and ran `backup stop`, with and without a `backup --continuous` before it. The original then resumed. | The copy's commands failed. The restore had the original's rows and none of the copy's. |
| A copy continues the original's archive | The same, but the original wrote no log file before the copy started | The copy continues the archive, since it cannot be told from the original on other machines. The original warns in `admin status`, and its `backup stop` fails. Not tried: both on separate networks, started within one second. |
| A slot shows a later value of an escrow update | One transaction updated a row, removed its table from the publication, and updated it again | The slot showed the first value. |
| A second cursor of 30 branches does not finish on a gateway of 128 MiB | Three open cursors over 60,000 rows of 300 bytes, in one and in three sessions, with and without `ORDER BY` | Each returned every row once. |
| `admin erase` misses saved cache keys and temporary files | Read only | An erasure ends with `DeleteSavedKeys`, and a temporary file is unlinked when it is created. |
| `receiver.handleInput` overwrites the error of `dispatchFrames` | Read only | With an error, `dispatchFrames` returns no remaining bytes, so the error is returned. |
| Ordex accepts statements that PostgreSQL 18 refuses | Compared both | It accepts `VALIDATE CONSTRAINT` of a key, `'null'::jsonb - text[]`, `to_regclass('name.')`, and a narrower type for an identity whose `RESTART` value exceeds it, whose next value then gives 2200H. None stores a wrong value, so they stay accepted. |
