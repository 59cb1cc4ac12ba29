SET statement_timeout = 60000
SHOW statement_timeout
SET statement_timeout TO '1.5s'; SHOW statement_timeout
SET statement_timeout = 'soon'
SET statement_timeout = -1
RESET statement_timeout; SHOW statement_timeout
SET no_such_setting = 1
SHOW no_such_setting
SET server_version = '1'
SET TIME ZONE 'Asia/Tokyo'; SELECT '2020-01-01 00:00+00'::timestamptz
-- Settings follow the transaction.
BEGIN; SET TimeZone = 'Europe/Paris'; SHOW timezone; ROLLBACK; SHOW TIME ZONE
BEGIN; SET application_name = 'kept'; SET LOCAL TimeZone = 'UTC'; SHOW timezone; COMMIT
SHOW timezone; SHOW application_name
SET application_name = 'lost'; SELECT 1 / 0
SELECT current_setting('application_name')
SET TimeZone = 'Nowhere/Land'
SHOW app.tenant
SET app.tenant = 42; SELECT current_setting('app.tenant'); SELECT set_config('app.tenant', '43', false)
SHOW app.tenant
SELECT set_config('app.Local', '1', true)
SELECT current_setting('app.local', true), current_setting('app.undefined', true) IS NULL
BEGIN; SET app.aborted = 1; ROLLBACK; SHOW app.aborted
SET DateStyle = ISO, MDY; SHOW DateStyle
SHOW TRANSACTION ISOLATION LEVEL
RESET ALL; SHOW timezone
SET statement_timeout = '2s'
SELECT pg_sleep(60)
DISCARD ALL
SHOW statement_timeout
