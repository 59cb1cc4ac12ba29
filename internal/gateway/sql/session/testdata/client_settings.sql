SET TIME ZONE INTERVAL '+05:45' HOUR TO MINUTE; SHOW timezone; SELECT '2020-01-01 00:00+00'::timestamptz
SET TIME ZONE INTERVAL '-08:10'; SHOW timezone; SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE; SHOW timezone
SET TIME ZONE INTERVAL '1 day'
PREPARE intervals AS SELECT i, i::text, ARRAY[i], interval '1 day'::text
	FROM unnest('{0, 1 year 2 mons 3 days 04:05:06.5, -14 mons +3 days -00:00:00.000001, 100:00, 7 days, -00:01:59.999999, infinity}'::interval[]) i
EXECUTE intervals; SET intervalstyle = iso_8601; EXECUTE intervals; RESET intervalstyle; EXECUTE intervals
SET transaction_timeout = 0; SET check_function_bodies = false; SET xmloption = content; SET row_security = off; SHOW check_function_bodies
SET default_tablespace = ''; SET default_table_access_method = heap; SELECT pg_catalog.set_config('search_path', '', false)
SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL
