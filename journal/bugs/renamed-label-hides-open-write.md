# A renamed enum label hid an open write

- **Found by:** The author of the fix (a model), by reading.
- **Symptom:** If a label was renamed while a write was open, its old row had the new label. A subscriber with a text column could not find such a row of a keyless table.
- **Cause:** The renaming kept the writers of its tables, which are decoded with the catalog of their commit.
- **Fix:** It locks the published tables whose replica identity has the enum. A first fix also gave every published table with the enum a new version, which failed REPEATABLE READ writers with 40001.
- **Test:** `TestRenamingOfLabelWaitsForPublishedWriters`
- **Cost:** The renaming waits for those writers, and new ones wait for it.
