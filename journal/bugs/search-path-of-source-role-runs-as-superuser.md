# A search path of a source role ran as statements of a superuser

- **Found by:** An independent tester of migration (a model).
- **Symptom:** A role without privileges stored `public;ALTER ROLE app SUPERUSER;COMMIT` with `SET search_path FROM CURRENT`. `migrate check` made it a superuser of Ordex.
- **Cause:** The value was appended to `ALTER ROLE ... SET` without quotes, and sent as a query string, which may hold several statements.
- **Fix:** Settings are formatted by `catalog.FormatSetting`, as those of a dump already were. Every definition from the source is sent by the extended protocol, which accepts one statement. A source schema named `ordex_migration` is refused, since its owner would get the stored statements.
- **Test:** `TestSettingsOfSourceRolesStayText` and `TestNamesThatConferPrivilegesInTargetAreRefused`.
- **Cost:** One more round trip for each object.
