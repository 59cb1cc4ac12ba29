SET TIME ZONE INTERVAL '-8' HOUR; SELECT '2024-01-05 12:00Z'::timestamptz
SET TIME ZONE INTERVAL '-8:30' HOUR; SELECT '2024-01-05 12:00Z'::timestamptz
SET TIME ZONE INTERVAL '-08:30' HOUR TO MINUTE; SELECT '2024-01-05 12:00Z'::timestamptz
SET TIME ZONE INTERVAL '90' HOUR TO MINUTE; SELECT '2024-01-05 12:00Z'::timestamptz
SET TIME ZONE 5; SELECT to_char(timestamptz '2025-03-01 12:00+00', 'HH24:MI TZ')
SET TIME ZONE 'ABC+3'; SELECT to_char(timestamptz '2025-03-01 12:00+00', 'HH24:MI TZ tz')
SET TIME ZONE 'Asia/Dubai'; SELECT to_char(timestamptz '2025-03-01 12:00+00', 'HH24:MI TZ')
RESET TIME ZONE; SELECT to_char(timestamptz '2025-03-01 12:00+00', 'TZ')
SELECT '2024-01-05 PM 3:00'::timestamp, '2024-01-05 AM 12:30'::timestamp, '2024-01-05 12:30 PM'::timestamp
SELECT '2024-01-05 PM 13:00'::timestamp
SELECT 'a' LIKE ANY (ARRAY['a'::char(3)]), 'a  ' ILIKE ALL (ARRAY['A'::char(3)])
SELECT power(1.0000641455389288::float8, 19319), power(-1.1::float8, 301), power(1e300::float8, 0.37), power(10::float8, -5), power(27::float8, 3)
SELECT power(0.9999999999999::float8, 1e15), power(2::float8, -1074), power(2::float8, 1023), power(-1::float8, 'infinity')
SELECT '-NaN'::float8, '+nan'::float4, '3'::"char"::integer, ''::"char"::integer, 65::"char"
SELECT 200::"char"
SELECT width_bucket(0::float8, 0, 5e-324, 10), width_bucket(1::float8, -1.7e308, 1.7e308, 10)
SELECT JSON_OBJECT('b': 1, 'a': jsonb '{"c": 1}', 'b': 2), JSON_ARRAY(jsonb '[1.0]', json '{"b":1,"a":2}' NULL ON NULL)
SELECT concat('pg_class'::regclass, ' ', 'date'::regtype), to_json('date'::regtype)
SELECT to_json(s) FROM (SELECT ARRAY(SELECT 1)) s
SELECT count(*) OVER (ORDER BY n::float8 RANGE BETWEEN CURRENT ROW AND 'NaN' FOLLOWING) FROM generate_series(1, 2) n
SELECT count(*) OVER (ORDER BY n::numeric RANGE 'NaN' PRECEDING) FROM generate_series(1, 2) n
SELECT date_trunc('day', '2010-07-01 12:00Z'::timestamptz, 'MSK'), date_trunc('year', '2015-07-01 12:00Z'::timestamptz, 'MSK'), date_trunc('day', '2020-07-01 12:00Z'::timestamptz, 'CET')
SET TIME ZONE 'Europe/Dublin'; SELECT date_trunc('day', '2020-01-01 12:00Z'::timestamptz, 'IST'), date_trunc('day', '2020-01-01 12:00Z'::timestamptz, 'BST')
RESET TIME ZONE
