# A zone name was valid only after its exact spelling had been seen

- **Found by** an independent tester of assumptions (a model).
- **How it showed:** a CHECK with `europe/isle_of_man` made every write fail with 22023 on other gateways, and after a restart.
- **Cause:** the lookup guessed three spellings, and cached a success by lower-case name.
- **Fix:** the built-in database is listed once, by lower-case name.
- **Test:** `TestZonesIgnoreHostAndLetterCase` loads every zone in lower case.
- **Cost:** none.
