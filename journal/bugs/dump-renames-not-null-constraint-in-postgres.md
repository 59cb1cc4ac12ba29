# A load of a dump into PostgreSQL renames a NOT NULL constraint

- **Found by:** The developer of the fixes to schema changes (a model), as what they leave.
- **Symptom:** After `CREATE TABLE archive (LIKE orders)`, PostgreSQL loaded the constraint of `orders` as `orders_id_not_null1`.
- **Cause:** A dump omits a name of the default form, and PostgreSQL avoids the names of other tables.
- **Fix:** A dump writes the name if another constraint of the schema has it too.
- **Test:** `TestSharedNotNullNamesAreRestored`.
- **Cost:** One pass over the names of a catalog that is dumped.
