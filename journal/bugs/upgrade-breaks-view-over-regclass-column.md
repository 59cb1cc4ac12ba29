# An upgrade broke a view of 0.3 over another view's `regclass` column

- **Found by:** A reader of the upgrade's code (a model). A comparison of 111 such views before and after an upgrade confirmed it.
- **Symptom:** 31 of them differed. `string_agg(name, ',')` gave 42883 and failed `ordex dump`, `name = 'missing'` gave 42P01, and `max(name)` gave an OID.
- **Cause:** The column was text in 0.3. The migration converted only the casts in the view's own query.
- **Fix:** If that does not make the query valid, it converts the references to such columns too.
- **Test:** `TestViewsThatUseIdentifiersOfOtherViewsAsTextKeepTheirRows`.
- **Cost:** A restored or migrated view is bound twice. A view that 0.4 has already stored in its broken form must be replaced.
