CREATE TABLE handles (id int PRIMARY KEY, handle text UNIQUE, uses int DEFAULT 0); CREATE INDEX ON handles (uses)
INSERT INTO handles VALUES (1, 'sam')
INSERT INTO handles VALUES (2, 'sam'), (3, 'sam') ON CONFLICT (handle) DO UPDATE SET handle = 'sam_old' RETURNING *, old.id
INSERT INTO handles VALUES (1, 'a'), (1, 'b'), (4, NULL) ON CONFLICT (id) DO UPDATE SET id = handles.id + 10 RETURNING *
-- The third row meets the row that the second inserted, and the second here the row that the first moved.
INSERT INTO handles VALUES (5, 'b'), (6, 'b'), (7, 'b') ON CONFLICT (handle) DO UPDATE SET handle = 'c'
INSERT INTO handles VALUES (5, 'b'), (6, 'c') ON CONFLICT (handle) DO UPDATE SET handle = 'c'
INSERT INTO handles VALUES (5, 'b'), (6, 'b') ON CONFLICT (handle) DO UPDATE SET handle = excluded.handle
INSERT INTO handles VALUES (5, 'b'), (6, 'b'), (7, 'b') ON CONFLICT (handle) DO UPDATE SET handle = 'd' WHERE excluded.id > 5
SELECT * FROM handles WHERE uses = 0 ORDER BY id
SELECT handle FROM handles WHERE handle > '' ORDER BY handle
DROP TABLE handles
