CREATE TABLE checkpoints (id int PRIMARY KEY, position text, kind int);
INSERT INTO checkpoints SELECT n, (n % 3) || '/' || (100 * n), n % 4 FROM generate_series(1, 300) n;
SELECT position::pg_lsn::text, id FROM checkpoints ORDER BY position::pg_lsn DESC, id;
SELECT count(DISTINCT lsn), count(*) FILTER (WHERE lsn > '1/9000') FROM (SELECT position::pg_lsn AS lsn FROM checkpoints ORDER BY 1 OFFSET 1) later;
SELECT lsn::text, rank() OVER (PARTITION BY kind ORDER BY lsn) FROM (SELECT kind, position::pg_lsn AS lsn FROM checkpoints) positions ORDER BY lsn;

CREATE UNIQUE INDEX checkpoints_position ON checkpoints ((position::pg_lsn));
CREATE INDEX checkpoints_kind ON checkpoints (kind, (position::pg_lsn) DESC) INCLUDE (position);
SELECT id FROM checkpoints WHERE position::pg_lsn > '1/9000' ORDER BY position::pg_lsn LIMIT 20;
SELECT id FROM checkpoints WHERE position::pg_lsn > '1/9000' AND id % 2 = 0 AND id > 100 ORDER BY position::pg_lsn DESC LIMIT 20;
SELECT id FROM checkpoints WHERE position::pg_lsn IN ('0/300', '1/100', '2/201') ORDER BY id;
SELECT id, position FROM checkpoints WHERE kind = 2 AND id > 250 ORDER BY position::pg_lsn DESC;
SELECT id FROM checkpoints WHERE kind = 2 ORDER BY id DESC LIMIT 3;
SELECT kind, count(*), sum(id) FROM checkpoints WHERE kind IN (1, 2) GROUP BY kind ORDER BY kind;
INSERT INTO checkpoints VALUES (301, '0/0300', 0);
INSERT INTO checkpoints VALUES (301, '0/0300', 0) ON CONFLICT ((position::pg_lsn)) DO UPDATE SET kind = 9 RETURNING id;
DELETE FROM checkpoints WHERE position::pg_lsn < '1/0';
SELECT count(*) FROM checkpoints WHERE position::pg_lsn < '2/0';
CREATE UNIQUE INDEX ON checkpoints (((kind || '/0')::pg_lsn));
