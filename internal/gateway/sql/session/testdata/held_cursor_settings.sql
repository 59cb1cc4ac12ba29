CREATE ROLE cursor_reader
CREATE SEQUENCE cursor_numbers
BEGIN
SET LOCAL app.tenant = 'first'
DECLARE tenants CURSOR WITH HOLD FOR SELECT current_setting('app.tenant'), current_user = session_user, current_schema FROM generate_series(1, 5000)
SET LOCAL app.tenant = 'second'
COMMIT
FETCH 2 tenants
SET app.tenant = 'third'; SET search_path = missing; SET ROLE cursor_reader
MOVE 4990 tenants
FETCH ALL tenants
RESET ROLE; RESET search_path

DECLARE numbers CURSOR WITH HOLD FOR SELECT nextval('cursor_numbers') FROM generate_series(1, 3)
SELECT nextval('cursor_numbers')
FETCH ALL numbers
DECLARE shared_numbers CURSOR WITH HOLD FOR WITH taken AS (SELECT nextval('cursor_numbers') FROM generate_series(1, 3)) TABLE taken UNION ALL TABLE taken
SELECT nextval('cursor_numbers')
FETCH ALL shared_numbers
DECLARE series CURSOR WITH HOLD FOR SELECT * FROM generate_series(nextval('cursor_numbers'), 11)
SELECT nextval('cursor_numbers')
FETCH ALL series
DECLARE shifted CURSOR WITH HOLD FOR SELECT lag(nextval('cursor_numbers')) OVER () FROM generate_series(1, 3)
SELECT nextval('cursor_numbers')
FETCH ALL shifted
