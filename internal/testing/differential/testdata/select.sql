CREATE TABLE people (id int PRIMARY KEY, name varchar(20) NOT NULL, city text, born date, balance numeric(10,2))
CREATE TABLE visits (id bigint PRIMARY KEY, person_id int, city text, at timestamptz NOT NULL, cost float8)
CREATE INDEX visits_by_person ON visits (person_id, at DESC)
INSERT INTO people VALUES (1, 'Ada', 'London', '1815-12-10', 10.5), (2, 'Bo', NULL, NULL, NULL), (3, 'Chloé', 'Paris', '1990-02-28', -3), (4, 'Dev', 'London', '2000-01-01', 10.50)
INSERT INTO visits SELECT n, nullif(n % 5, 2), (ARRAY['London', 'Paris', NULL])[n % 3 + 1], timestamptz '2024-03-01 00:00Z' + n * interval '7 hours', n / 4.0 FROM generate_series(1, 40) n

-- Select lists and names
SELECT * FROM people ORDER BY id
SELECT p.*, 1, 'a', NULL, true, 1.5, id + 1 AS next, name::text, upper(name), balance::int, -id FROM public.people p ORDER BY 1
SELECT CASE WHEN id > 1 THEN name END, coalesce(city, name), nullif(id, 1), greatest(id, 2), ARRAY[id], id IS NULL, (SELECT 1), EXISTS (SELECT 1) FROM people
SELECT extract(year FROM born), born::timestamp AT TIME ZONE 'UTC', trim(name), substring(name FROM 2), position('a' IN name), CAST(balance AS numeric(5,1)) FROM people
SELECT "name", PEOPLE.City AS "The City", name COLLATE "C" FROM People
SELECT a, b FROM people AS p (a, b) ORDER BY a DESC
SELECT FROM people
SELECT 0x10, 1_000, 1e3, .5, -2147483648, 2147483648, -9223372036854775808, 9223372036854775808, E'a\tb', $$it's$$, U&'\00e9'
SELECT int '5', double precision '1.5', decimal '1.10', boolean 'yes', timestamp with time zone '2024-01-01 12:00+01', 'x'::character varying(3), 1::real, 1::float(10)
SELECT pg_catalog.lower('A'), 1 OPERATOR(pg_catalog.+) 2, current_timestamp(0) IS NOT NULL, 'a'::name, 5::oid
TABLE people
VALUES (1, 'a'), (2.5, NULL) ORDER BY 1 DESC
SELECT nothing FROM people
SELECT other.id FROM people
SELECT id FROM people, visits
SELECT * FROM missing
SELECT * FROM people, people
SELECT people.id FROM people p
SELECT *
SELECT no_such_function(1)
SELECT 1 FROM people WHERE id
SELECT 1 FROM people WHERE name = 1
SELECT 1 FROM people WHERE id = 'x'
SELECT 1 / (id - 3) FROM people
SELEC 1

-- Parameters
SELECT $1, $2::int + 1, $3 = 1.5, coalesce($4, now()) IS NULL; -- parameters: a|1|1.5|NULL
SELECT id FROM people WHERE ($1::text IS NULL OR city = $1) AND id = ANY ($2) AND name LIKE $3 || '%'; -- parameters: NULL|{1,2,9,NULL}|A
SELECT id FROM visits WHERE person_id = $1 AND (at, id) < ($2, $3) ORDER BY at DESC, id DESC LIMIT $4 OFFSET $5; -- parameters: 1|2024-03-09 00:00Z|5|3|1
SELECT id FROM visits WHERE at > $1::timestamptz - $2::interval AND cost BETWEEN $3 AND $4; -- parameters: 2024-03-09|2 days|1|9
SELECT $1 IS NULL; -- parameters: 1
SELECT $2::int; -- parameters: 1|2
SELECT id FROM people WHERE id = $1; -- parameters: 99999999999
SELECT id FROM people WHERE id = $1 AND name = $1; -- parameters: 1

-- Order and limits
SELECT name FROM people ORDER BY city DESC NULLS LAST, born NULLS FIRST
SELECT id AS city FROM people ORDER BY city DESC
SELECT name FROM people ORDER BY -id LIMIT 2 OFFSET 1
SELECT id FROM people ORDER BY id OFFSET 1 ROW FETCH FIRST 2 ROWS ONLY
SELECT id FROM people ORDER BY id LIMIT ALL OFFSET NULL
SELECT id FROM people ORDER BY id LIMIT 1.6
SELECT id FROM people ORDER BY id LIMIT 9223372036854775807 OFFSET 3
SELECT id FROM people LIMIT -1
SELECT id FROM people OFFSET -1
SELECT id FROM people LIMIT id
SELECT id FROM people ORDER BY 2
SELECT id AS a, name AS a FROM people ORDER BY a
SELECT count(*) FROM (SELECT id FROM people ORDER BY random() LIMIT 3) s

-- Joins
SELECT * FROM people JOIN visits USING (id) ORDER BY id
SELECT * FROM people LEFT JOIN visits USING (city, id)
SELECT id, city FROM people RIGHT JOIN visits USING (id, city)
SELECT * FROM people NATURAL JOIN visits
SELECT a.id, b.id FROM people a CROSS JOIN people b WHERE a.id < b.id
SELECT p.name, v.id FROM people p, visits v WHERE v.person_id = p.id AND v.cost > p.balance
SELECT p.id FROM people p LEFT JOIN visits v ON v.person_id = p.id WHERE v.id IS NULL
SELECT p.id, v.id FROM people p LEFT JOIN visits v ON v.person_id = p.id AND v.cost < 0
SELECT p.id, v.* FROM people p LEFT JOIN LATERAL (SELECT id, 1 AS one FROM visits WHERE person_id = p.id ORDER BY at DESC LIMIT 3) v ON true ORDER BY p.id, v.id
SELECT j.name FROM (people JOIN visits USING (id)) j
SELECT * FROM people JOIN visits USING (name)
SELECT * FROM people p, (SELECT p.id) s
SELECT * FROM unnest(ARRAY[3, 1, 3]) WITH ORDINALITY AS u (id, n) JOIN people USING (id) ORDER BY n
SELECT id, n FROM people, generate_series(1, id, 2) n
SELECT generate_series(3, 1, -1), unnest(ARRAY['a', 'b'])
SELECT day::date, count(v.id) FROM generate_series(timestamptz '2024-02-29', '2024-03-03', '1 day') day LEFT JOIN visits v ON date_trunc('day', at) = day GROUP BY 1 ORDER BY 1
SELECT generate_series(1, 2, 0)

-- Subqueries
SELECT id, (SELECT max(cost) FROM visits WHERE person_id = people.id), (SELECT count(*) FROM visits WHERE person_id = people.id) FROM people
SELECT id, id IN (SELECT person_id FROM visits), id NOT IN (SELECT person_id FROM visits), id > ALL (SELECT person_id FROM visits WHERE false) FROM people
SELECT id FROM people WHERE (id, city) IN (SELECT person_id, city FROM visits)
SELECT id FROM people WHERE (id, city) NOT IN (SELECT person_id, city FROM visits WHERE id < 5)
SELECT id FROM people p WHERE id = 2 OR EXISTS (SELECT FROM visits WHERE person_id = p.id AND cost > 9.5)
SELECT id FROM people p WHERE NOT EXISTS (SELECT FROM visits WHERE person_id = p.id)
SELECT id FROM people p WHERE EXISTS (SELECT count(*) FROM visits WHERE person_id = p.id)
SELECT id FROM visits WHERE cost > (SELECT avg(cost) FROM visits) ORDER BY (SELECT name FROM people WHERE id = person_id), id
SELECT id, CASE WHEN id = 2 THEN (SELECT id FROM visits WHERE person_id = people.id) END FROM people
SELECT id, coalesce(id, (SELECT id FROM visits WHERE person_id = people.id)) FROM people
SELECT (SELECT id FROM visits)
SELECT (SELECT id, city FROM visits)
SELECT 1 WHERE 1 IN (SELECT id, city FROM visits)
SELECT id, CASE WHEN id <> 3 THEN 6 / (id - 3) END FROM people
SELECT q FROM (SELECT id, 6 / (id - 3) AS q FROM people WHERE id <> 3) s WHERE q > 0
SELECT s.q FROM (SELECT id, 6 / (id - 3) AS q FROM people) s WHERE id = 1
SELECT id FROM people WHERE id <> 3 AND 6 / (id - 3) > 0
SELECT count(*) FROM (SELECT random() AS r FROM visits) s WHERE r <> r
WITH rich AS (SELECT * FROM people WHERE balance > 0), named (who) AS (SELECT name FROM rich) SELECT who, city FROM named, rich WHERE who = name
WITH people AS MATERIALIZED (SELECT 7 AS id) SELECT * FROM people
SELECT city FROM people UNION SELECT city FROM visits ORDER BY 1
SELECT id, 'p' FROM people UNION ALL SELECT cost, NULL FROM visits ORDER BY 1 DESC, 2 LIMIT 5
SELECT id FROM people UNION SELECT name FROM people
SELECT id FROM people UNION SELECT id, name FROM people

-- Grouping
SELECT count(*), count(city), count(DISTINCT city), sum(id), avg(id), sum(balance), avg(balance), min(name), max(born), bool_and(id > 1), bool_or(id > 3), every(true) FROM people
SELECT count(*), sum(id), avg(cost), min(at), array_agg(id) FROM visits WHERE false
SELECT sum(id), avg(id), sum(cost), avg(cost), sum(cost::float4), avg(cost::float4), avg(at - '2024-03-01Z'), sum(at - '2024-03-01Z') FROM visits
SELECT city, count(*) FILTER (WHERE cost > 5), sum(DISTINCT person_id) FROM visits GROUP BY city HAVING count(*) > 13 OR city IS NULL ORDER BY count(*) DESC, 1
SELECT date_trunc('week', at) AS week, person_id % 2, count(*) + 1 FROM visits GROUP BY week, person_id % 2 ORDER BY 1, 2
SELECT p.name, count(v.id) FROM people p LEFT JOIN visits v ON v.person_id = p.id GROUP BY p.id
SELECT array_agg(id) FROM (SELECT id FROM people ORDER BY id DESC) s
SELECT 1 FROM people HAVING count(*) > 9
SELECT city, (SELECT count(*) FROM visits v WHERE v.city = p.city) FROM people p GROUP BY city
SELECT DISTINCT city, balance FROM people ORDER BY city, balance
SELECT DISTINCT ON (person_id) person_id, id FROM visits ORDER BY person_id, at DESC
SELECT id, (SELECT array_agg(n) FROM generate_series(1, id) n), max('a'), bool_and('t'), count(NULL) FROM people GROUP BY id
SELECT sum('1')
SELECT name FROM people GROUP BY city
SELECT id, count(*) FROM people
SELECT id FROM people WHERE count(*) > 1
SELECT sum(count(*)) FROM people
SELECT count(*) FROM people GROUP BY 1
SELECT sum(name) FROM people
SELECT max(id > 1) FROM people
SELECT DISTINCT city FROM people ORDER BY id
SELECT DISTINCT ON (city) id FROM people ORDER BY id
SELECT * FROM people WHERE id = 1 FOR UPDATE

-- Constructs that are refused
SELECT * FROM people FULL JOIN visits USING (id);
SELECT id FROM people INTERSECT SELECT id FROM visits;
SELECT id FROM people EXCEPT SELECT id FROM visits;
SELECT row_number() OVER () FROM people;
SELECT city FROM people GROUP BY ROLLUP (city);
WITH RECURSIVE r AS (SELECT 1) SELECT * FROM r;
SELECT id FROM people ORDER BY city FETCH FIRST 1 ROW WITH TIES; -- unsupported
SELECT * FROM people FOR UPDATE SKIP LOCKED;
SELECT * FROM people TABLESAMPLE SYSTEM (1); -- unsupported
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY id) FROM people;
SELECT people FROM people; -- unsupported
SELECT name SIMILAR TO 'A%' FROM people; -- unsupported
SELECT name COLLATE "en_US" FROM people; -- unsupported
SELECT to_char(born, 'YYYY') FROM people;
SELECT '{}'::xml; -- unsupported
SELECT timetz '12:00'; -- unsupported
SELECT 'a'::char(3);
SELECT '{{1},{2}}'::int[]; -- unsupported
SELECT ARRAY[1] || 2;
SELECT ln(2.0); -- unsupported

-- The bounds are longer than any stored key.
CREATE INDEX ON people (city)
SELECT id FROM people WHERE city < repeat('m', 40000) ORDER BY city DESC, id
SELECT id FROM people WHERE city > repeat('A', 40000) ORDER BY city, id
SELECT id FROM people WHERE city = repeat('m', 40000)
DROP TABLE people, visits
SELECT '{1}'::_int4; -- unsupported
SELECT '{1}'::_missing;
SELECT string_to_array('a,,b', ',', ''); -- unsupported
UPDATE missing SET id = 1 RETURNING WITH (OLD AS o) o.id; -- unsupported
