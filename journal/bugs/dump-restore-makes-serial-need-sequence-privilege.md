# A restored serial column needed a privilege on its sequence

- **Found by:** an independent tester of privileges and dumps (a model).
- **Symptom:** A role with `INSERT` got 42501 after the second cycle of dump and restore, or after the first if the table had been renamed.
- **Cause:** A serial column whose sequence has a stored name was dumped with an ordinary default. `ALTER SEQUENCE` stores the name, and each dump had one, since it compared the options with those of a sequence of size 0.
- **Fix:** A stored name that equals the derived one counts as the default, and default options are left out. A sequence with another name is dumped with `OWNED BY` as its first option, which under `ordex.dump_mode` makes the column serial. PostgreSQL and d01c3c0 read it as before.
- **Rejected:** `serial` and a rename could collide with other relations of the dump. Exempting every owned sequence would widen access.
- **Test:** `TestSerialColumnsSurviveRepeatedRestores`, `TestSerialColumnsWithOtherSequenceNamesStaySerial`.
- **Cost:** A dump of d01c3c0 does not say which owned sequences were serial, so it restores as before.
