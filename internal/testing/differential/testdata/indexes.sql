CREATE TABLE members (id int PRIMARY KEY, email varchar(40), team int, status text, score numeric, details jsonb, joined timestamptz, removed date, is_vip bool);
INSERT INTO members SELECT n, 'User' || n || '@Example.com', nullif(n % 5, 4), (ARRAY['new', 'open', 'closed', NULL])[1 + n % 4], n / 4.0, jsonb_build_object('sku', 's' || n % 7, 'rank', n % 3), timestamptz '2024-01-01Z' + n * interval '7 hours', CASE WHEN n % 6 = 0 THEN date '2024-05-01' END, n % 3 = 0 FROM generate_series(1, 60) n;
CREATE UNIQUE INDEX ON members (lower(email)) WHERE removed IS NULL;
CREATE INDEX ON members (team, joined DESC) WHERE status = 'open';
CREATE INDEX ON members (score) INCLUDE (team) WHERE status IN ('new', 'open') AND score > 3;
CREATE INDEX ON members ((details ->> 'sku'), ((details ->> 'rank')::int) DESC);
CREATE INDEX ON members (((joined AT TIME ZONE 'UTC')::date), (score * 2)) WHERE is_vip;
CREATE INDEX ON members (coalesce(team, -1), upper(email COLLATE "C"), (CASE status WHEN 'new' THEN 1 ELSE 2 END)) WHERE team IS DISTINCT FROM 2 OR email LIKE 'U%';
CREATE INDEX members_ratio ON members ((60 / team)) WHERE team <> 0;
SELECT indexname::text FROM pg_indexes WHERE tablename = 'members';
SELECT replace(replace(indexdef, '(', ''), ')', '') FROM pg_indexes WHERE indexname = 'members_ratio';
SELECT indexrelid::regclass::text, indkey::text, indnatts, indpred IS NULL, indexprs IS NULL FROM pg_index WHERE indrelid = 'members'::regclass;

-- Definitions that are refused, or that the rows contradict
CREATE INDEX ON members ((joined::date));
CREATE INDEX ON members (id) WHERE joined > now();
CREATE INDEX ON members (id) WHERE joined > removed;
CREATE INDEX ON members ((random()));
CREATE INDEX ON members (sum(id));
CREATE INDEX ON members (id) WHERE team;
CREATE INDEX ON members (id) WHERE team IN (SELECT 1);
CREATE INDEX ON members (lower(missing));
CREATE INDEX ON members ((details::json));
CREATE INDEX ON members ((60 / team));
CREATE UNIQUE INDEX ON members (team) WHERE status = 'open';
CREATE UNIQUE INDEX ON members ((id / 2));
CREATE UNIQUE INDEX members_first ON members (team) WHERE id < 5;
CREATE TABLE member_notes (team int REFERENCES members (team));
DROP INDEX members_first;

-- Writes
INSERT INTO members (id, email) VALUES (100, 'USER1@example.com');
INSERT INTO members (id, email) VALUES (100, 'USER6@example.com');
UPDATE members SET removed = NULL WHERE id = 6;
UPDATE members SET removed = '2024-06-01' WHERE id = 100;
UPDATE members SET removed = NULL WHERE id = 6;
UPDATE members SET details = '{"rank": "high"}' WHERE id = 7;
UPDATE members SET status = CASE status WHEN 'open' THEN 'closed' WHEN 'new' THEN 'open' ELSE 'new' END, team = team + 1, is_vip = NOT is_vip WHERE id % 3 <> 1;
DELETE FROM members WHERE id % 11 = 0;
INSERT INTO members (id, email) VALUES (101, 'user2@example.COM') ON CONFLICT (lower(email)) DO NOTHING;
INSERT INTO members (id, email) VALUES (101, 'user2@example.COM') ON CONFLICT (email) WHERE removed IS NULL DO NOTHING;
INSERT INTO members (id, email, removed) VALUES (101, 'user2@example.COM', NULL), (102, 'user2@example.COM', '2024-01-01'), (103, 'A', NULL), (104, 'a', NULL), (105, 'a', '2024-01-01') ON CONFLICT DO NOTHING RETURNING id;
INSERT INTO members AS m (id, email, removed) VALUES (106, $1, NULL), (107, $1, '2024-01-01'), (108, 'b', NULL) ON CONFLICT (lower(m.email)) WHERE removed IS NULL AND team > 0 DO UPDATE SET score = m.score + excluded.id RETURNING id, score; -- parameters: USER3@example.com
INSERT INTO members (id, email) VALUES (109, 'c'), (110, 'C') ON CONFLICT (lower(email)) WHERE removed IS NULL DO UPDATE SET team = 1;
INSERT INTO members (id, email) VALUES (109, 'b'), (110, 'B') ON CONFLICT (lower(email)) WHERE removed IS NULL DO UPDATE SET removed = '2024-02-02' RETURNING id, removed;

-- Each query is followed by one of the same form that the index cannot serve, which must not reuse the plan.
SELECT id FROM members WHERE lower(email) = 'user2@example.com' AND removed IS NULL;
SELECT id FROM members WHERE lower(email) = 'user2@example.com';
SELECT id, status FROM members WHERE team = 1 AND status = 'open' ORDER BY joined DESC LIMIT 3;
SELECT id, status FROM members WHERE team = 1 AND status = 'new' ORDER BY joined DESC LIMIT 3;
SELECT id FROM members WHERE team = $1 AND status = $2 ORDER BY joined; -- parameters: 2|open
SELECT id FROM members WHERE team = $1 AND status = $2 ORDER BY joined; -- parameters: 2|closed
SELECT score, team FROM members WHERE status = 'new' AND score > 3 ORDER BY score;
SELECT score, team FROM members WHERE status = 'new' AND score > 1 ORDER BY score;
SELECT score FROM members WHERE status IN ('open', 'new') AND score >= 3.25 ORDER BY score;
SELECT score FROM members WHERE status IN ('open', 'new') AND score >= 3.00 ORDER BY score;
SELECT score FROM members WHERE status IN ('open', 'closed') AND score >= 3.25 ORDER BY score;
SELECT id FROM members WHERE details ->> 'sku' = 's1' ORDER BY (details ->> 'rank')::int DESC, id;
SELECT id FROM members WHERE details ->> 'rank' = '1' ORDER BY (details ->> 'rank')::int DESC, id;
SELECT id FROM members WHERE is_vip AND (joined AT TIME ZONE 'UTC')::date = '2024-01-03' AND (score * 2)::text LIKE '%0';
SELECT id FROM members WHERE is_vip AND (joined AT TIME ZONE 'Pacific/Auckland')::date = '2024-01-03' AND (score * 3)::text LIKE '%0';
SELECT id FROM members WHERE team > 0 AND 60 / team = 30;
SELECT details ->> 'sku', count(*) FROM members GROUP BY 1 ORDER BY 1;
SELECT DISTINCT details ->> 'sku' FROM members ORDER BY 1 DESC LIMIT 3;
SELECT min(lower(email)), count(*) FROM members WHERE removed IS NULL;
SELECT lower(email), count(*) FROM members GROUP BY 1 HAVING count(*) > 1;
SELECT v.email, m.id, coalesce(lower(m.email), 'none') FROM (VALUES ('a'), ('user6@example.com'), ('z')) v (email) LEFT JOIN members m ON lower(m.email) = v.email AND m.removed IS NULL;
SELECT v.email, m.id FROM (VALUES ('a'), ('user12@example.com'), ('z')) v (email) LEFT JOIN members m ON lower(m.email) = v.email WHERE m.removed IS NULL;
SELECT id FROM members WHERE email LIKE 'U%' AND coalesce(team, -1) = -1 ORDER BY upper(email COLLATE "C") LIMIT 4;

-- A literal keeps the value that it had in the time zone of CREATE INDEX.
SET TIME ZONE 'America/New_York';
CREATE INDEX members_recent ON members (joined) WHERE joined >= '2024-01-10';
SET TIME ZONE 'Asia/Tokyo';
UPDATE members SET joined = joined + interval '1 hour';
SELECT id FROM members WHERE joined >= '2024-01-10' ORDER BY joined LIMIT 4;
SELECT id FROM members WHERE joined >= '2024-01-10 14:00' ORDER BY joined LIMIT 4;
RESET TIME ZONE;

-- Changes of the columns
ALTER TABLE members RENAME email TO address;
ALTER TABLE members ADD COLUMN note text DEFAULT 'None';
ALTER TABLE members ALTER address TYPE text;
ALTER TABLE members ALTER team TYPE bigint;
ALTER TABLE members ALTER address TYPE int USING 1;
BEGIN;
CREATE INDEX members_note ON members (lower(note), id) WHERE NOT is_vip;
SELECT id FROM members WHERE lower(note) = 'none' AND is_vip = false ORDER BY id LIMIT 5;
COMMIT;
INSERT INTO members (id, address) VALUES (200, 'USER1@example.com');
SELECT id FROM members WHERE team >= 1 AND 60 / team = 30;
ALTER TABLE members DROP COLUMN removed, DROP COLUMN details;
INSERT INTO members (id, address) VALUES (200, 'USER1@example.com');
SELECT indexname::text FROM pg_indexes WHERE tablename = 'members';
DROP TABLE members;

-- NULL needs no time zone
CREATE TABLE members (id int PRIMARY KEY, team int, joined timestamptz, removed date);
INSERT INTO members VALUES (1, 1, now(), NULL), (2, 2, NULL, current_date);
CREATE INDEX ON members (id) WHERE joined > NULL::timestamp;
CREATE INDEX ON members (id) WHERE removed <= NULL::timestamptz OR NULL::date = joined OR team = 1;
CREATE INDEX ON members (id) WHERE joined = ANY (NULL::date[]);
CREATE INDEX ON members ((joined + NULL::interval));
CREATE INDEX ON members (id) WHERE joined BETWEEN NULL::timestamp AND timestamp '2024-01-01';
SELECT count(*) FROM members WHERE removed <= NULL::timestamptz OR NULL::date = joined OR team = 1;
DROP TABLE members;
