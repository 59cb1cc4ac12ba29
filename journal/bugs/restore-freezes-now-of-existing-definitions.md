# A restore froze the 'now' of an existing definition

- **Found by:** an independent tester of the catalog fixes (a model).
- **How it showed:** A `DEFAULT 'now'`, CHECK or view from d01c3c0 kept advancing after the upgrade, but not after a dump and restore, or ALTER COLUMN TYPE.
- **Cause:** New definitions resolve such literals, and the old text was defined again unchanged.
- **Fix:** Formatted definitions and changes of type bind the text, and write a literal that reads the clock as `'now'::text::timestamptz` (`planner/stored_update.go`). Also, a literal in a daylight-saving gap that is read as two types is stored with the offset before the gap, and no longer refused.
- **Test:** `TestUnresolvedClockLiteralsKeepAdvancingInDefinitions`, `ddl/testdata/stored_literals.sql`.
- **Cost:** Formatting binds each definition that contains such a word. An old `timestamptz` literal without an offset takes the zone of the restoring session: it had no single value before.
