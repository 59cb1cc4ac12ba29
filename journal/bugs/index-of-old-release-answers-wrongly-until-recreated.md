# An index of 0.2 answered wrongly until an operator recreated it

- **Found by:** An independent reader of the manual's caveats (a model).
- **Symptom:** After an upgrade from 0.1 or 0.2, a query missed rows through an index on a cast between `"char"` and `integer`, on `width_bucket` of subnormal
  values, on some regular expressions, or on `AT TIME ZONE` under a host's rules. The manual asked the operator to find and recreate it.
- **Cause:** Those results were corrected without a legacy variant. The first two were not rebuilt at all, and the others were read until their rebuild.
- **Fix:** No query reads a legacy index with one of them, and each is rebuilt online. An index that 0.4 has already stored in the bound form has lost
  its origin, so such a cluster still needs `admin check`.
- **Test:** `TestIndexesWithCorrectedFunctionsAreRebuilt` in `testing/upgrade`.
- **Cost:** Until the rebuild, which follows the upgrade by itself, these queries use another plan.
