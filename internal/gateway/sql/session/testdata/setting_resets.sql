CREATE ROLE reset_clerk
SELECT set_config('app.user_id', '7', false)
SELECT set_config('app.user_id', NULL, false)
SELECT set_config('app.user_id', '8', NULL)
SHOW app.user_id
SELECT set_config(NULL, 'a', false)
SET statement_timeout = '1h'
BEGIN; SELECT set_config('statement_timeout', NULL, true); COMMIT; SHOW statement_timeout
SELECT set_config('role', 'reset_clerk', false)
SHOW is_superuser
SELECT set_config('role', NULL, false)
SELECT current_user = session_user, current_setting('is_superuser')

SET ROLE reset_clerk; RESET ALL; SELECT current_user = session_user, current_setting('is_superuser')
SHOW is_superuser
SET SESSION AUTHORIZATION DEFAULT; SELECT current_user = session_user, current_setting('is_superuser')
SET ROLE reset_clerk; RESET SESSION AUTHORIZATION; SELECT current_user = session_user
SET ROLE reset_clerk; SELECT set_config('session_authorization', session_user, false) = session_user; SELECT current_user = session_user
SET ROLE reset_clerk
BEGIN; SET LOCAL SESSION AUTHORIZATION DEFAULT; SELECT current_user = session_user; COMMIT
SELECT current_user = session_user, current_setting('is_superuser')
RESET ROLE

BEGIN; SAVEPOINT report; SET TRANSACTION READ ONLY; RELEASE report; SHOW transaction_read_only; COMMIT
BEGIN READ ONLY; SAVEPOINT report; RELEASE report; SHOW transaction_read_only; COMMIT

SELECT count(set_config('tenant.name' || i, 'a', true)) FROM generate_series(1, 200) i
SELECT count(set_config('tenant.name' || i, 'a', true)) FROM generate_series(201, 400) i
SELECT count(*) FROM generate_series(1, 400) i WHERE current_setting('tenant.name' || i, true) = ''
