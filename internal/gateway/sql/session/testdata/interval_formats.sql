SELECT interval '1 2 hours', interval '-1 -2.5 h 3 min', interval 'P0001-02-03T04:05:06.5', interval 'P0001-02-03';
SELECT interval '1 2 minutes';
SELECT interval '1 day 1 2 hours';
SELECT interval 'P0001-02-03T04:05:06x';
SELECT count(*) FROM pg_constraint WHERE contypid <> 0 AND connamespace = 'public'::regnamespace;
