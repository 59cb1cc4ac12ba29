-- Property listings: rows of about 1.5 KB and 24 columns, selective filters, and pages by offset.
CREATE TABLE agents (id int PRIMARY KEY, name text NOT NULL, phone text, agency text NOT NULL);
CREATE TABLE listings (
    id bigint PRIMARY KEY, reference varchar(16) NOT NULL UNIQUE, agent_id int, city text NOT NULL, district text NOT NULL, street text NOT NULL,
    kind text NOT NULL, price numeric(12, 2) NOT NULL, area double precision NOT NULL, rooms smallint NOT NULL, floor smallint,
    built_in int, has_garden bool NOT NULL, has_garage bool NOT NULL, latitude double precision, longitude double precision,
    listed_on date NOT NULL, updated_at timestamptz NOT NULL, withdrawn_at timestamptz, headline text NOT NULL,
    description text NOT NULL, features text NOT NULL, notes text, thumbnail bytea);
CREATE INDEX ON listings (city, price);
CREATE INDEX ON listings (agent_id, listed_on) INCLUDE (price);
CREATE INDEX ON listings (updated_at);
INSERT INTO agents SELECT i, 'Agent ' || i, CASE WHEN i % 4 > 0 THEN '+1555' || i END, 'Agency ' || i % 40 FROM generate_series(0, 1999) i;
INSERT INTO listings SELECT i, left(md5('r' || i), 16), CASE WHEN i % 11 > 0 THEN i * 7 % 2000 END, 'city-' || i % 101, 'district-' || i % 13, md5('s' || i),
    CASE WHEN i % 3 = 0 THEN 'house' ELSE 'flat' END, 50000 + i * 7919::bigint % 100003 * 9.5, 30 + i % 170, 1 + i % 7, i % 12,
    1900 + i % 125, i % 5 = 0, i % 4 = 0, 40 + i % 1000 / 100.0, i % 777 / 100.0,
    date '2025-01-01' + i % 499, timestamptz '2026-01-01 00:00+00' + i * 104729::bigint % 100003 * interval '1 minute',
    CASE WHEN i % 9 = 0 THEN timestamptz '2026-06-01 00:00+00' END, 'Listing ' || md5('h' || i),
    repeat(md5('d' || i), 28), repeat(md5('f' || i), 6), CASE WHEN i % 2 = 0 THEN md5('n' || i) END, md5('t' || i)::bytea
    FROM generate_series(0, 99999) i;

-- listing by key: SELECT id FROM listings
SELECT * FROM listings WHERE id = $1;

-- listing by reference: SELECT reference FROM listings
SELECT l.*, a.name, a.phone FROM listings l LEFT JOIN agents a ON a.id = l.agent_id WHERE l.reference = $1;

-- page of whole rows: SELECT city, price FROM listings
SELECT * FROM listings WHERE city = $1 AND price >= $2 ORDER BY price LIMIT 20;

-- selective search: SELECT city, rooms FROM listings
SELECT l.id, l.headline, l.price, a.name FROM listings l LEFT JOIN agents a ON a.id = l.agent_id
WHERE l.city = $1 AND l.rooms = $2 AND l.has_garden AND l.withdrawn_at IS NULL ORDER BY l.price LIMIT 10;

-- page by offset: SELECT city, id % 20 * 20 FROM listings
SELECT id, headline, price, area FROM listings WHERE city = $1 ORDER BY price DESC LIMIT 20 OFFSET $2;

-- changes since: SELECT updated_at, id FROM listings
SELECT id, reference, price, updated_at FROM listings WHERE (updated_at, id) > ($1, $2) ORDER BY updated_at, id LIMIT 100;

-- agent summary: SELECT id FROM agents
SELECT a.name, count(l.price), max(l.price) FROM agents a LEFT JOIN listings l ON l.agent_id = a.id WHERE a.id = $1 GROUP BY a.id;

-- city summary: SELECT DISTINCT city FROM listings
SELECT district, count(*), avg(price) FROM listings WHERE city = $1 AND withdrawn_at IS NULL GROUP BY district ORDER BY district;

-- search without an index: SELECT street FROM listings WHERE id < 5
SELECT id, headline FROM listings WHERE street = $1;
