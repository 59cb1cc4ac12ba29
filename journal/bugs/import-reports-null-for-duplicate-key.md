# An import did not name a duplicate numeric key

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** The detail said `Key (price)=(null)`, and after a first fix only `Key (price)`.
- **Cause:** A numeric, float or interval column is decoded from the entry's value, and the store returned only the key.
- **Fix:** The reply of a build also has the value.
- **Test:** `TestImportReportsDuplicateNumericKey`.
- **Cost:** A new field at cluster version 3. The detail still omits the key's values for an entry above 64 KiB, and in an online `CREATE UNIQUE INDEX`.
