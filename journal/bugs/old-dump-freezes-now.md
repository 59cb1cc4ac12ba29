# The restore of an old dump froze 'now'

- **Found by:** an independent tester of dumps (a model).
- **Symptom:** After the restore of a dump of d01c3c0, `DEFAULT 'now'` gave every row the time of the restore, and `CHECK (seen_at <= 'now')` refused `now()`.
- **Cause:** Since e7fb340 a new definition resolves such a literal. Only the writer of a new dump added the casts that keep it advancing.
- **Fix:** For a dump without `SET client_encoding` after its header, `ordex restore` sets `ordex.keep_clock_literals`, under which the gateway stores the literal as d01c3c0 did. The tool cannot rewrite the text, since only the binder knows whether `'now'` is a time or a text.
- **Test:** `TestClockLiteralsOfLegacyDumpKeepAdvancing`.
- **Cost:** One more setting. A user who loads an old dump with psql has to set it. PostgreSQL resolves the literal, as it always did.
