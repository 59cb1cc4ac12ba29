# Startup settings had a random precedence

- **Found by** an independent tester of clients (a model).
- **How it showed:** with `TimeZone` as a parameter and `timezone` in `options`, each connection got one of the two zones.
- **Cause:** both were kept in a case-sensitive map, which was applied in map order.
- **Fix:** names are folded to lower case, and the layers of defaults are merged and then applied in sorted order.
- **Test:** `TestParseStartupSettings`.
- **Cost:** a value that is overridden is not validated.
