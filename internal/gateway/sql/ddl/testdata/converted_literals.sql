-- A literal of a constraint or an index keeps its meaning when its column changes its type.
CREATE TYPE literal_phase AS ENUM ('open', 'paid', 'done')
CREATE TYPE literal_other AS ENUM ('done', 'paid', 'open')
CREATE TABLE literals (id int, value boolean); CREATE UNIQUE INDEX ON literals (id) WHERE value = 't'; INSERT INTO literals VALUES (1, true)
ALTER TABLE literals ALTER value TYPE text
INSERT INTO literals VALUES (1, true)
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value boolean); ALTER TABLE literals ADD CHECK (value IN ('t', 'yes') OR id = 2 OR value IS NULL); INSERT INTO literals VALUES (1, NULL)
ALTER TABLE literals ALTER value TYPE text
INSERT INTO literals VALUES (1, 't')
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value literal_phase); CREATE UNIQUE INDEX ON literals (id) WHERE value < 'done'; INSERT INTO literals VALUES (1, 'open')
ALTER TABLE literals ALTER value TYPE text
INSERT INTO literals VALUES (1, 'open')
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value literal_phase); CREATE UNIQUE INDEX ON literals (id) WHERE value BETWEEN 'open' AND 'done'; INSERT INTO literals VALUES (1, 'paid')
ALTER TABLE literals ALTER value TYPE text
INSERT INTO literals VALUES (1, 'paid')
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value literal_phase); CREATE UNIQUE INDEX ON literals (id) WHERE value <= ANY ('{paid}'); INSERT INTO literals VALUES (1, 'done')
ALTER TABLE literals ALTER value TYPE text
INSERT INTO literals VALUES (1, 'done')
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value literal_phase); CREATE UNIQUE INDEX ON literals (id) WHERE value < 'done'; INSERT INTO literals VALUES (1, 'open')
ALTER TABLE literals ALTER value TYPE literal_other USING value::text::literal_other
INSERT INTO literals VALUES (1, 'open')
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value text); CREATE UNIQUE INDEX ON literals (id) WHERE value > 'done'; INSERT INTO literals VALUES (1, 'open')
ALTER TABLE literals ALTER value TYPE literal_phase USING value::literal_phase
INSERT INTO literals VALUES (1, 'open')
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value char(3)); CREATE UNIQUE INDEX ON literals (id) WHERE value = 'ab '; INSERT INTO literals VALUES (1, 'ab')
ALTER TABLE literals ALTER value TYPE varchar(5)
INSERT INTO literals VALUES (1, 'ab')
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value char(3)); CREATE UNIQUE INDEX ON literals (id) WHERE value = 'ab '; INSERT INTO literals VALUES (1, 'ab')
ALTER TABLE literals ALTER value TYPE text
INSERT INTO literals VALUES (1, 'ab')
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value char(3)); CREATE UNIQUE INDEX ON literals (id) WHERE value = 'ab'; INSERT INTO literals VALUES (1, 'ab')
ALTER TABLE literals ALTER value TYPE varchar(5)
INSERT INTO literals VALUES (1, 'ab')
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value varchar(3)); CREATE UNIQUE INDEX ON literals (id) WHERE value = 'ab '; INSERT INTO literals VALUES (1, 'ab')
ALTER TABLE literals ALTER value TYPE char(3)
INSERT INTO literals VALUES (1, 'ab')
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value timestamp); ALTER TABLE literals ADD CHECK (value >= '2020-01-01 12:00'); INSERT INTO literals VALUES (1, '2020-02-01')
ALTER TABLE literals ALTER value TYPE date
INSERT INTO literals VALUES (1, '2020-01-01')
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value timestamp); CREATE UNIQUE INDEX ON literals (id) WHERE value >= '2020-01-01 12:00'; INSERT INTO literals VALUES (1, '2020-01-01')
ALTER TABLE literals ALTER value TYPE date
INSERT INTO literals VALUES (1, '2020-01-01')
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value timestamp); ALTER TABLE literals ADD CHECK (value <> ALL ('{2020-01-01 12:00}')); INSERT INTO literals VALUES (1, '2020-02-01')
ALTER TABLE literals ALTER value TYPE date
INSERT INTO literals VALUES (1, '2020-01-01')
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value timestamp); ALTER TABLE literals ADD CHECK (value >= '2020-01-01'); INSERT INTO literals VALUES (1, '2020-02-01')
ALTER TABLE literals ALTER value TYPE date
INSERT INTO literals VALUES (1, '2020-01-01')
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value integer); ALTER TABLE literals ADD CHECK (value < '200'); INSERT INTO literals VALUES (1, 10)
ALTER TABLE literals ALTER value TYPE text
INSERT INTO literals VALUES (1, 1000)
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value integer); CREATE UNIQUE INDEX ON literals (id) WHERE value = '010'; INSERT INTO literals VALUES (1, 10)
ALTER TABLE literals ALTER value TYPE text
INSERT INTO literals VALUES (1, 10)
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value integer); ALTER TABLE literals ADD CHECK (value < '200'); INSERT INTO literals VALUES (1, 10)
ALTER TABLE literals ALTER value TYPE bigint
INSERT INTO literals VALUES (1, 1000)
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value integer); ALTER TABLE literals ADD CHECK (value < '200'); INSERT INTO literals VALUES (1, 10)
ALTER TABLE literals ALTER value TYPE numeric
INSERT INTO literals VALUES (1, 1000)
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value text); ALTER TABLE literals ADD CHECK (value < '200'); INSERT INTO literals VALUES (1, '10')
ALTER TABLE literals ALTER value TYPE integer USING value::int
INSERT INTO literals VALUES (1, '1000')
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value numeric); CREATE UNIQUE INDEX ON literals (id) WHERE value = '1.0'; INSERT INTO literals VALUES (1, 1.00)
ALTER TABLE literals ALTER value TYPE text
INSERT INTO literals VALUES (1, 1.00)
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value real); ALTER TABLE literals ADD CHECK (value <= '0.1'); INSERT INTO literals VALUES (1, '0.1')
ALTER TABLE literals ALTER value TYPE double precision
INSERT INTO literals VALUES (1, 0.1000000001)
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value double precision); ALTER TABLE literals ADD CHECK (value <= '0.1'); INSERT INTO literals VALUES (1, 0)
ALTER TABLE literals ALTER value TYPE real
INSERT INTO literals VALUES (1, '0.1')
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value numeric); ALTER TABLE literals ADD CHECK (value < '1.5'); INSERT INTO literals VALUES (1, 1)
ALTER TABLE literals ALTER value TYPE integer
INSERT INTO literals VALUES (1, 2)
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, value text[]); ALTER TABLE literals ADD CHECK (value[1] = 'a'); INSERT INTO literals VALUES (1, '{a}')
ALTER TABLE literals ALTER value TYPE varchar[]
INSERT INTO literals VALUES (1, '{b}')
SELECT count(*) FROM literals
DROP TABLE literals
CREATE TABLE literals (id int, flag boolean DEFAULT 't', amount int DEFAULT '01', code char(3) DEFAULT 'a ', day timestamp DEFAULT '2020-01-01 12:00')
ALTER TABLE literals ALTER flag TYPE text, ALTER amount TYPE text, ALTER code TYPE text, ALTER day TYPE text
INSERT INTO literals (id) VALUES (1) RETURNING *
DROP TABLE literals

-- Arithmetic keeps its type.
CREATE TABLE literals (id int, value numeric CHECK (value / 100 <= 5)); ALTER TABLE literals ALTER value TYPE bigint
INSERT INTO literals VALUES (1, 599)
DROP TABLE literals
CREATE TABLE literals (id int, value numeric CHECK (value / '100' <= 5)); ALTER TABLE literals ALTER value TYPE bigint
INSERT INTO literals VALUES (1, 599)
DROP TABLE literals
CREATE TABLE literals (id int, value numeric CHECK (value / (id + 99) <= 5)); ALTER TABLE literals ALTER value TYPE integer
INSERT INTO literals VALUES (1, 599)
DROP TABLE literals
CREATE TABLE literals (id int, value numeric CHECK ((value + 1) / 100 <= 5)); ALTER TABLE literals ALTER value TYPE integer
INSERT INTO literals VALUES (1, 598)
DROP TABLE literals
CREATE TABLE literals (id int, value numeric CHECK (coalesce(value, 0) / id / 2 < 2.5)); ALTER TABLE literals ALTER value TYPE integer
INSERT INTO literals VALUES (1, 5)
DROP TABLE literals
CREATE TABLE literals (id int, value numeric CHECK (7 / nullif(value, 0) = 3.5)); ALTER TABLE literals ALTER value TYPE integer
INSERT INTO literals VALUES (1, 2)
DROP TABLE literals
CREATE TABLE literals (id int, value numeric CHECK (CASE WHEN id > 0 THEN value ELSE 0 END / 2 = 2.5)); ALTER TABLE literals ALTER value TYPE integer
INSERT INTO literals VALUES (1, 5)
DROP TABLE literals
CREATE TABLE literals (id int, value numeric CHECK (greatest(value, 1) / 2 = 2.5)); ALTER TABLE literals ALTER value TYPE integer
INSERT INTO literals VALUES (1, 5)
DROP TABLE literals
CREATE TABLE literals (id int, value numeric CHECK (value * 1000000 > 0)); ALTER TABLE literals ALTER value TYPE smallint
INSERT INTO literals VALUES (1, 30000)
DROP TABLE literals
CREATE TABLE literals (id int, value double precision CHECK (value / 2 = 2.5)); ALTER TABLE literals ALTER value TYPE integer
INSERT INTO literals VALUES (1, 5)
DROP TABLE literals
CREATE TABLE literals (id int, value real CHECK (-value / 2 = -2.5)); ALTER TABLE literals ALTER value TYPE bigint
INSERT INTO literals VALUES (1, 5)
DROP TABLE literals
CREATE TABLE literals (id int, value double precision CHECK (value / 3 * 3 = 1)); ALTER TABLE literals ALTER value TYPE numeric
INSERT INTO literals VALUES (1, 1)
DROP TABLE literals
CREATE TABLE literals (id int, value numeric CHECK (value / 100 <= 5)); ALTER TABLE literals ALTER value TYPE double precision
INSERT INTO literals VALUES (1, 599)
DROP TABLE literals
CREATE TABLE literals (id int, value bigint CHECK (value * '1000' > 0)); ALTER TABLE literals ALTER value TYPE smallint
INSERT INTO literals VALUES (1, 30000)
DROP TABLE literals
CREATE TABLE literals (id int, value integer CHECK (value / 2 = 2)); ALTER TABLE literals ALTER value TYPE numeric
INSERT INTO literals VALUES (1, 5)
DROP TABLE literals
CREATE TABLE literals (id int, value integer CHECK (value / 2.0 = 2.5)); ALTER TABLE literals ALTER value TYPE bigint
INSERT INTO literals VALUES (1, 5)
DROP TABLE literals
CREATE TABLE literals (id int, value numeric CHECK (value BETWEEN '0.5' AND '2.5')); ALTER TABLE literals ALTER value TYPE integer
INSERT INTO literals VALUES (1, 3)
DROP TABLE literals
CREATE TABLE literals (id int, value numeric CHECK (value > '0.5' AND value / 2 = 2.5 AND value < '7.5')); ALTER TABLE literals ALTER value TYPE integer
INSERT INTO literals VALUES (1, 5)
DROP TABLE literals
CREATE TABLE literals (amount numeric, due timestamp, CHECK (amount > '0.5' AND due >= '2020-01-01 12:00')); CREATE UNIQUE INDEX ON literals ((amount / 100))
INSERT INTO literals VALUES (100, '2021-01-01'); ALTER TABLE literals ALTER amount TYPE bigint, ALTER due TYPE date
INSERT INTO literals VALUES (150, '2020-01-01')
INSERT INTO literals VALUES (150, '2020-01-02')
DROP TABLE literals
CREATE TABLE literals (due date CHECK (due - '2020-01-01' IS NOT NULL)); ALTER TABLE literals ALTER due TYPE timestamp
DROP TABLE literals

-- Padding stays out of comparisons, and a time keeps its order as an interval.
CREATE TABLE literals (value text CHECK (value IN ('a', 'b '))); ALTER TABLE literals ALTER value TYPE char(3)
INSERT INTO literals VALUES ('a')
INSERT INTO literals VALUES ('b')
DROP TABLE literals
CREATE TABLE literals (value varchar(3) CHECK (value NOT IN ('a', 'b '))); ALTER TABLE literals ALTER value TYPE char(3)
INSERT INTO literals VALUES ('a')
INSERT INTO literals VALUES ('b')
DROP TABLE literals
CREATE TABLE literals (value varchar(3) CHECK (value ~ '^a$' AND value LIKE 'a')); ALTER TABLE literals ALTER value TYPE char(3)
INSERT INTO literals VALUES ('a')
INSERT INTO literals VALUES ('b')
DROP TABLE literals
CREATE TABLE literals (value text CHECK (value ~ '^a$')); ALTER TABLE literals ALTER value TYPE char(3)
INSERT INTO literals VALUES ('a')
DROP TABLE literals
CREATE TABLE literals (value time CHECK (value > '08:00')); ALTER TABLE literals ALTER value TYPE interval
INSERT INTO literals VALUES ('07:00')
INSERT INTO literals VALUES ('09:00')
DROP TABLE literals

-- The implicit casts in lists and calls stay.
CREATE TABLE literals (rate real CHECK (rate IN (0.07, 0.19, '0.3') AND rate NOT IN (0.5, 1))); INSERT INTO literals VALUES (0.07), (0.19), (0.3)
ALTER TABLE literals ALTER rate TYPE double precision
INSERT INTO literals VALUES (0.07::real)
INSERT INTO literals VALUES (0.07)
DROP TABLE literals
CREATE TABLE literals (score int CHECK (round(score) <> 3 AND ceil(round(score)) <> 5)); CREATE UNIQUE INDEX ON literals (round(score)); ALTER TABLE literals ALTER score TYPE numeric
INSERT INTO literals VALUES (2.5), (4.5)
INSERT INTO literals VALUES (1.5)
DROP TABLE literals
CREATE TABLE literals (code varchar(5) CHECK (length(code) < 3 AND upper(code) <> '7')); ALTER TABLE literals ALTER code TYPE int USING code::int
INSERT INTO literals VALUES (12)
INSERT INTO literals VALUES (123)
DROP TABLE literals
CREATE TABLE literals (amount smallint CHECK (amount + 1 > 0))
ALTER TABLE literals ALTER amount TYPE text
DROP TABLE literals
CREATE TABLE literals (starts_at timestamp CHECK (starts_at + '1 hour' > '2020-01-01' AND '2 hours' + starts_at < '2020-01-03 01:00'))
ALTER TABLE literals ALTER starts_at TYPE date
INSERT INTO literals VALUES ('2020-01-01')
INSERT INTO literals VALUES ('2019-12-31')
INSERT INTO literals VALUES ('2020-01-03')
DROP TABLE literals
CREATE TABLE literals (small smallint CHECK (small % 2 <> 1), other smallint CHECK (other % 2 <> 1), rate real CHECK (nullif(rate, 2.1) IS NOT NULL))
INSERT INTO literals VALUES (2, 2, 2.1); ALTER TABLE literals ALTER small TYPE numeric, ALTER other TYPE real, ALTER rate TYPE double precision
INSERT INTO literals VALUES (2.5, 2, 1)
INSERT INTO literals VALUES (2, 3.2, 1)
INSERT INTO literals VALUES (2, 2, 2.1)
DROP TABLE literals
CREATE TABLE literals (starts_at date CHECK (starts_at AT TIME ZONE 'Asia/Tokyo' < '2020-01-02')); ALTER TABLE literals ALTER starts_at TYPE timestamp
INSERT INTO literals VALUES ('2020-01-02')
INSERT INTO literals VALUES ('2020-01-03')
DROP TABLE literals

-- So do those in branches, comparisons and pattern matches.
CREATE TABLE literals (value smallint CHECK (coalesce(value, 0) <> 2)); ALTER TABLE literals ALTER value TYPE numeric USING value::text::numeric
INSERT INTO literals VALUES (2.1)
INSERT INTO literals VALUES (2.6)
DROP TABLE literals
CREATE TABLE literals (value smallint CHECK (greatest(value, 1) <> 2 AND ARRAY[value, 1] <> '{3,1}')); ALTER TABLE literals ALTER value TYPE real USING value::text::real
INSERT INTO literals VALUES (2.1)
INSERT INTO literals VALUES (3.1)
INSERT INTO literals VALUES (4)
DROP TABLE literals
CREATE TABLE literals (value bigint CHECK (coalesce(value, 0) * 100000 > 0)); ALTER TABLE literals ALTER value TYPE smallint USING value::text::smallint
INSERT INTO literals VALUES (30000)
DROP TABLE literals
CREATE TABLE literals (value int CHECK (value = 2.1)); ALTER TABLE literals ALTER value TYPE real USING value::text::real
INSERT INTO literals VALUES (2.1)
INSERT INTO literals VALUES (2)
DROP TABLE literals
CREATE TABLE literals (value int CHECK (value = ANY (ARRAY[1, 2.1]))); ALTER TABLE literals ALTER value TYPE real USING value::text::real
INSERT INTO literals VALUES (2.1)
INSERT INTO literals VALUES (2)
DROP TABLE literals
CREATE TABLE literals (value int CHECK (value IS DISTINCT FROM 2.1)); ALTER TABLE literals ALTER value TYPE real USING value::text::real
INSERT INTO literals VALUES (2.1)
INSERT INTO literals VALUES (2)
DROP TABLE literals
CREATE TABLE literals (value int CHECK (value NOT BETWEEN SYMMETRIC 2.1 AND 3)); ALTER TABLE literals ALTER value TYPE real USING value::text::real
INSERT INTO literals VALUES (2.1)
INSERT INTO literals VALUES (2)
INSERT INTO literals VALUES (3.5)
DROP TABLE literals
CREATE TABLE literals (value int CHECK ((value, 1) IN ((2.1, 1), (3, 1)))); ALTER TABLE literals ALTER value TYPE real USING value::text::real
INSERT INTO literals VALUES (2.1)
INSERT INTO literals VALUES (3)
INSERT INTO literals VALUES (2)
DROP TABLE literals
CREATE TABLE literals (value int CHECK (value IN (1, 2.1, value - 1))); ALTER TABLE literals ALTER value TYPE real USING value::text::real
INSERT INTO literals VALUES (2.1)
INSERT INTO literals VALUES (2)
DROP TABLE literals
CREATE TABLE literals (value real CHECK (value <= 1)); ALTER TABLE literals ALTER value TYPE numeric USING value::text::numeric
INSERT INTO literals VALUES (1.00000000000000000001)
INSERT INTO literals VALUES (1.1)
DROP TABLE literals
CREATE TABLE literals (value smallint CHECK ((value & 2) = 2)); ALTER TABLE literals ALTER value TYPE numeric USING value::text::numeric
INSERT INTO literals VALUES (1.6)
INSERT INTO literals VALUES (1)
DROP TABLE literals
CREATE TABLE literals (value varchar CHECK (value LIKE '2%' AND value NOT ILIKE ALL (ARRAY['_5']))); ALTER TABLE literals ALTER value TYPE int USING value::text::int
INSERT INTO literals VALUES (20)
INSERT INTO literals VALUES (25)
INSERT INTO literals VALUES (3)
DROP TABLE literals
CREATE TABLE literals (value varchar CHECK (value BETWEEN '1' AND '3')); ALTER TABLE literals ALTER value TYPE int USING value::text::int
INSERT INTO literals VALUES (10)
INSERT INTO literals VALUES (4)
DROP TABLE literals
CREATE TABLE literals (value varchar CHECK (value IN ('02', 'a', '3'))); ALTER TABLE literals ALTER value TYPE int USING value::text::int
INSERT INTO literals VALUES (2)
INSERT INTO literals VALUES (3)
DROP TABLE literals
CREATE TABLE literals (value varchar CHECK (value COLLATE "C" < '3')); ALTER TABLE literals ALTER value TYPE int USING value::text::int
INSERT INTO literals VALUES (10)
INSERT INTO literals VALUES (4)
DROP TABLE literals
CREATE TABLE literals (value varchar CHECK (concat(value, 'x') = '2x')); ALTER TABLE literals ALTER value TYPE char(3) USING value::text::char(3)
INSERT INTO literals VALUES ('2')
INSERT INTO literals VALUES ('2  ')
DROP TABLE literals
CREATE TABLE literals (value char(3) CHECK (value IN ('2', '3') AND value <> '3')); ALTER TABLE literals ALTER value TYPE varchar USING value::text::varchar
INSERT INTO literals VALUES ('2 ')
INSERT INTO literals VALUES ('3 ')
DROP TABLE literals
CREATE TABLE literals (value date CHECK (coalesce(value, timestamp '2020-01-01') > '2020-01-02')); ALTER TABLE literals ALTER value TYPE text USING value::text::text
INSERT INTO literals VALUES ('2020-01-02 12:00')
INSERT INTO literals VALUES ('2020-01-02')
DROP TABLE literals
CREATE TABLE literals (low varchar, high varchar, CHECK (low < high)); ALTER TABLE literals ALTER low TYPE int USING low::int, ALTER high TYPE int USING high::int
INSERT INTO literals VALUES (10, 9)
INSERT INTO literals VALUES (9, 10)
DROP TABLE literals

-- A cast of a value to its own type is not kept.
CREATE TABLE literals (value int CHECK (value::int > 0) CHECK ((value + 1)::int <> 3)); ALTER TABLE literals ALTER value TYPE bigint
INSERT INTO literals VALUES (5000000000)
INSERT INTO literals VALUES (0)
ALTER TABLE literals ALTER value TYPE numeric
INSERT INTO literals VALUES (0.1), (2.1)
INSERT INTO literals VALUES (2)
DROP TABLE literals
CREATE TABLE literals (value numeric(8, 2) CHECK (value::numeric(8, 2) > 0)); ALTER TABLE literals ALTER value TYPE numeric(12, 2)
INSERT INTO literals VALUES (5000000000)
DROP TABLE literals
CREATE TABLE literals (value date CHECK (value::date <= '2020-01-02')); ALTER TABLE literals ALTER value TYPE timestamp
INSERT INTO literals VALUES ('2020-01-02 12:00')
DROP TABLE literals
CREATE TABLE literals (low text, high text, CHECK (low::text < high::text)); ALTER TABLE literals ALTER low TYPE int USING low::int, ALTER high TYPE int USING high::int
INSERT INTO literals VALUES (10, 9)
INSERT INTO literals VALUES (9, 10)
DROP TABLE literals
CREATE TABLE literals (value int); CREATE UNIQUE INDEX ON literals ((-value::int)) WHERE value::int > 0; ALTER TABLE literals ALTER value TYPE numeric
INSERT INTO literals VALUES (5000000000), (2), (2.1), (0.1)
INSERT INTO literals VALUES (0.1)
DROP TABLE literals

-- A literal that was a text does not get the padding of a later char(n).
CREATE TABLE literals (value text CHECK (value <> 'a') CHECK ('b' <> value::text)); CREATE UNIQUE INDEX ON literals ((value::text = 'c'))
ALTER TABLE literals ALTER value TYPE char(3)
INSERT INTO literals VALUES ('a ')
ALTER TABLE literals ALTER value TYPE varchar(5)
INSERT INTO literals VALUES ('a '), ('c')
INSERT INTO literals VALUES ('c ')
DELETE FROM literals
INSERT INTO literals VALUES ('b ')
INSERT INTO literals VALUES ('c ')
DROP TABLE literals

-- A written cast that changes values is kept.
CREATE TABLE literals (value numeric(8, 2) CHECK (value::numeric % 2 <> 1)); ALTER TABLE literals ALTER value TYPE double precision
INSERT INTO literals VALUES (3)
DROP TABLE literals
CREATE TABLE literals (value numeric CHECK (value::numeric(5, 0) <> 2)); ALTER TABLE literals ALTER value TYPE real
INSERT INTO literals VALUES (2.1)
DROP TABLE literals

-- The ELSE of a CASE was a char(n).
CREATE TABLE literals (value char(3) CHECK (CASE WHEN value IS NOT NULL THEN value ELSE 'a' END <> '2')); ALTER TABLE literals ALTER value TYPE text
INSERT INTO literals VALUES ('2 ')
INSERT INTO literals VALUES ('3 ')
DROP TABLE literals

-- A constant that was a fraction stays one through a change to an integer.
CREATE TABLE literals (value numeric CHECK (value::numeric > 0)); ALTER TABLE literals ALTER value TYPE int; ALTER TABLE literals ALTER value TYPE text
INSERT INTO literals VALUES ('2.1'), ('5000000000')
INSERT INTO literals VALUES ('-0.1')
DROP TABLE literals
CREATE TABLE literals (value real); CREATE UNIQUE INDEX ON literals ((value::real BETWEEN 1 AND 2.5))
ALTER TABLE literals ALTER value TYPE int; ALTER TABLE literals ALTER value TYPE real; ALTER TABLE literals ALTER value TYPE varchar
INSERT INTO literals VALUES ('2.1'), ('2.6')
INSERT INTO literals VALUES ('1.5')
DROP TABLE literals

-- Each operand keeps its padding through several changes, also in an index and in a CASE.
CREATE TABLE literals (id int DEFAULT 1, code char(3) DEFAULT 'a', value text); CREATE UNIQUE INDEX ON literals (id) WHERE value = 'a'
ALTER TABLE literals ALTER value TYPE char(3); ALTER TABLE literals ALTER value TYPE varchar
INSERT INTO literals (value) VALUES ('a '), ('a ')
INSERT INTO literals (value) VALUES ('a'), ('a')
DROP TABLE literals
CREATE TABLE literals (id int DEFAULT 1, code char(3) DEFAULT 'a', value text); CREATE UNIQUE INDEX ON literals (id) WHERE value BETWEEN 'A' AND 'a'
ALTER TABLE literals ALTER value TYPE char(3); ALTER TABLE literals ALTER value TYPE varchar
INSERT INTO literals (value) VALUES ('a '), ('a ')
INSERT INTO literals (value) VALUES ('a'), ('a')
DROP TABLE literals
CREATE TABLE literals (id int DEFAULT 1, code char(3) DEFAULT 'a', value text[]); CREATE UNIQUE INDEX ON literals (id) WHERE 'a' = ANY (value)
ALTER TABLE literals ALTER value TYPE char(3)[]; ALTER TABLE literals ALTER value TYPE varchar[]
INSERT INTO literals (value) VALUES ('{"a "}'), ('{"a "}')
INSERT INTO literals (value) VALUES ('{a}'), ('{a}')
DROP TABLE literals
CREATE TABLE literals (id int DEFAULT 1, code char(3) DEFAULT 'a', value text); ALTER TABLE literals ADD CHECK (CASE value WHEN 'a' THEN true ELSE false END)
ALTER TABLE literals ALTER value TYPE char(3); ALTER TABLE literals ALTER value TYPE varchar
INSERT INTO literals (value) VALUES ('a ')
INSERT INTO literals (value) VALUES ('a')
DROP TABLE literals
CREATE TABLE literals (id int DEFAULT 1, code char(3) DEFAULT 'a', value char(3)); ALTER TABLE literals ADD CHECK (CASE value WHEN 'a' THEN true ELSE false END)
ALTER TABLE literals ALTER value TYPE text; ALTER TABLE literals ALTER value TYPE varchar
INSERT INTO literals (value) VALUES ('a ')
INSERT INTO literals (value) VALUES ('b')
DROP TABLE literals
CREATE TABLE literals (id int DEFAULT 1, code char(3) DEFAULT 'a', value varchar); ALTER TABLE literals ADD CHECK (CASE WHEN id = 1 THEN value ELSE 'b' END = 'a')
ALTER TABLE literals ALTER value TYPE char(3); ALTER TABLE literals ALTER value TYPE text
INSERT INTO literals (value) VALUES ('a ')
INSERT INTO literals (value) VALUES ('a')
DROP TABLE literals
CREATE TABLE literals (id int DEFAULT 1, code char(3) DEFAULT 'a', value text); CREATE UNIQUE INDEX ON literals (id) WHERE CASE code WHEN value::text THEN true ELSE false END
ALTER TABLE literals ALTER value TYPE varchar
INSERT INTO literals (value) VALUES ('a '), ('a ')
INSERT INTO literals (value) VALUES ('b'), ('b')
DROP TABLE literals
CREATE TABLE literals (id int DEFAULT 1, code char(3) DEFAULT 'a', value varchar); CREATE UNIQUE INDEX ON literals (id) WHERE value::varchar LIKE 'a'
ALTER TABLE literals ALTER value TYPE text; ALTER TABLE literals ALTER value TYPE char(3)
INSERT INTO literals (value) VALUES ('a'), ('a')
DROP TABLE literals
CREATE TABLE literals (id int DEFAULT 1, code char(3) DEFAULT 'a', value varchar); ALTER TABLE literals ADD CHECK (value COLLATE "C" = code)
ALTER TABLE literals ALTER value TYPE char(3); ALTER TABLE literals ALTER value TYPE text
INSERT INTO literals (value) VALUES ('a ')
INSERT INTO literals (value) VALUES ('b')
DROP TABLE literals

-- A comparison keeps the type of a fraction through a change to an integer.
CREATE TABLE literals (id int DEFAULT 1, code char(3) DEFAULT 'a', value numeric); ALTER TABLE literals ADD CHECK (value::numeric > id)
ALTER TABLE literals ALTER value TYPE int; ALTER TABLE literals ALTER value TYPE text
INSERT INTO literals (value) VALUES ('2.1')
INSERT INTO literals (value) VALUES ('0.3')
DROP TABLE literals
CREATE TABLE literals (id int DEFAULT 1, code char(3) DEFAULT 'a', value numeric); CREATE UNIQUE INDEX ON literals (id) WHERE (value, id) > (2, 1)
ALTER TABLE literals ALTER value TYPE int; ALTER TABLE literals ALTER value TYPE text
INSERT INTO literals (value) VALUES ('2.1'), ('2.1')
INSERT INTO literals (value) VALUES ('2'), ('2')
DROP TABLE literals
CREATE TABLE literals (id int DEFAULT 1, code char(3) DEFAULT 'a', value numeric); ALTER TABLE literals ADD CHECK (value > 2)
ALTER TABLE literals ALTER value TYPE int; ALTER TABLE literals ALTER value TYPE real
INSERT INTO literals (value) VALUES ('2.0000002')
INSERT INTO literals (value) VALUES ('2.1')
DROP TABLE literals
CREATE TABLE literals (id int DEFAULT 1, code char(3) DEFAULT 'a', value real); ALTER TABLE literals ADD CHECK (value::real > '1')
ALTER TABLE literals ALTER value TYPE int; ALTER TABLE literals ALTER value TYPE text
INSERT INTO literals (value) VALUES ('2.1')
INSERT INTO literals (value) VALUES ('1.00000001')
INSERT INTO literals (value) VALUES ('1')
DROP TABLE literals
CREATE TABLE literals (id int DEFAULT 1, code char(3) DEFAULT 'a', value real); ALTER TABLE literals ADD CHECK (value::real IN (2, 2.1))
ALTER TABLE literals ALTER value TYPE int; ALTER TABLE literals ALTER value TYPE text
INSERT INTO literals (value) VALUES ('2.0')
INSERT INTO literals (value) VALUES ('2.1')
DROP TABLE literals
CREATE TABLE literals (id int DEFAULT 1, code char(3) DEFAULT 'a', value double precision); CREATE UNIQUE INDEX ON literals (id) WHERE value IN (2, 3)
ALTER TABLE literals ALTER value TYPE int; ALTER TABLE literals ALTER value TYPE numeric
INSERT INTO literals (value) VALUES ('2.00000000000000000001'), ('2.00000000000000000001')
INSERT INTO literals (value) VALUES ('2.1'), ('2.1')
DROP TABLE literals
CREATE TABLE literals (id int DEFAULT 1, code char(3) DEFAULT 'a', value double precision); ALTER TABLE literals ADD CHECK (CASE value WHEN '2' THEN true ELSE false END)
ALTER TABLE literals ALTER value TYPE int; ALTER TABLE literals ALTER value TYPE numeric
INSERT INTO literals (value) VALUES ('2.00000000000000000001')
INSERT INTO literals (value) VALUES ('2.1')
DROP TABLE literals
CREATE TABLE literals (id int DEFAULT 1, code char(3) DEFAULT 'a', value double precision); ALTER TABLE literals ADD CHECK (value <= '2')
ALTER TABLE literals ALTER value TYPE numeric
INSERT INTO literals (value) VALUES ('2.00000000000000000001')
INSERT INTO literals (value) VALUES ('2.1')
DROP TABLE literals
CREATE TABLE literals (id int DEFAULT 1, code char(3) DEFAULT 'a', value int); ALTER TABLE literals ADD CHECK (value::int = float8 '2.1')
ALTER TABLE literals ALTER value TYPE real; ALTER TABLE literals ALTER value TYPE text
INSERT INTO literals (value) VALUES ('2.1')
INSERT INTO literals (value) VALUES ('2')
DROP TABLE literals
