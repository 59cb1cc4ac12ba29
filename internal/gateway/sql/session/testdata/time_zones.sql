SET TIME ZONE 'Asia/Shanghai'
SELECT '2024-01-01 12:00 CST'::timestamptz, timestamp '2024-01-01 12:00' AT TIME ZONE 'CST', date_trunc('day', timestamptz '2024-01-01 12:00+00', 'cst')
SELECT '1988-07-01 12:00 CDT'::timestamptz, '1890-01-01 12:00 LMT'::timestamptz, '2024-01-01 12:00 EST'::timestamptz
SET TIME ZONE 'America/Havana'
SELECT '2024-01-01 12:00 CST'::timestamptz, timestamp '2024-01-01 12:00' AT TIME ZONE 'CST', date_trunc('day', timestamptz '2024-01-01 12:00+00', 'cst')
SET TIME ZONE 'Asia/Kolkata'; SELECT '2024-01-01 12:00 IST'::timestamptz
SET TIME ZONE 'Asia/Seoul'; SELECT '1900-01-01 12:00 KST'::timestamptz, '1958-01-01 12:00 KST'::timestamptz, '2024-01-01 12:00 KST'::timestamptz
SET TIME ZONE 'CST-8'; SELECT '2024-01-01 12:00 CST'::timestamptz
SET TIME ZONE 'UTC'
SELECT '2024-01-01 12:00 CST'::timestamptz, timestamp '2024-01-01 12:00' AT TIME ZONE 'CST', date_trunc('day', timestamptz '2024-01-01 12:00+00', 'cst')
SELECT '2024-01-01 12:00 IST'::timestamptz, '2024-01-01 12:00 SGT'::timestamptz, '2024-01-01 12:00 BRT'::timestamptz
SELECT '2010-07-01 12:00 MSK'::timestamptz, '2012-01-01 12:00 MSK'::timestamptz, '2024-01-01 12:00 MSK'::timestamptz
SELECT t, t AT TIME ZONE 'MSK', t::timestamptz AT TIME ZONE 'MSK' FROM generate_series(timestamp '2014-10-25 20:00', '2014-10-26 03:00', '30 minutes') t
SELECT t, t AT TIME ZONE 'MSK', t::timestamptz AT TIME ZONE 'MSK' FROM generate_series(timestamp '2011-03-26 21:00', '2011-03-27 04:00', '30 minutes') t
SELECT '2024-01-01 12:00 LMT'::timestamptz
SELECT '2024-01-01 12:00 Mars/Olympus'::timestamptz
SET TIME ZONE 'europe/isle_of_man'; SHOW TimeZone
SELECT timestamptz '2024-01-01 12:00Z' AT TIME ZONE 'australia/nsw'
