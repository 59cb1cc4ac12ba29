# A resumed import mixed time zones

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** An import that was repeated under another `PGTZ` read some rows in each zone.
- **Cause.** Every connection parsed its parts with its own settings, and the job recorded none.
- **Fix.** The job records the settings that the table's types and defaults can read. Joining it, and each sample and part, is refused with 55006 under other values. A fingerprint in the client would have missed other shards, and connections that open later.
- **Test.** `TestImportReadsAllPartsWithTheSameSettings`.
- **Cost.** A new field in the job's definition, from cluster version 3. An import into such a table stops if the database's time zone changes meanwhile.
