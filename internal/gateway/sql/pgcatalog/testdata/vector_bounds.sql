-- An array that derives from a vector keeps its lower bound of 0.
CREATE TABLE pairs (a int, b int, PRIMARY KEY (a, b))
CREATE INDEX pairs_sum ON pairs ((a + b))
CREATE TABLE lists (numbers int2[] PRIMARY KEY)
INSERT INTO lists VALUES ('{1,2}'), ('{0}'), ('{-1}'), ('{-1,NULL}'), ('{1,1,8}'), ('{1}'), ('{}'), ('{2056}')
CREATE VIEW vectors AS SELECT indkey, indkey::int2[] AS keys FROM pg_index WHERE indrelid = 'pairs'::regclass
CREATE VIEW mixed AS SELECT keys FROM vectors UNION SELECT numbers FROM lists UNION SELECT NULL
SELECT (coalesce(keys, '{}'))[0], keys = '{1,2}', keys < '{1,2}', keys IS DISTINCT FROM '{1,2}', nullif(keys, '{1,2}'), coalesce(indkey, NULL), least(keys, '{1,2}') FROM vectors ORDER BY keys
SELECT keys, keys[0], keys[1], keys[:1], keys::text[], array_lower(keys, 1), array_upper(keys, 1), cardinality(keys), to_json(keys) FROM mixed ORDER BY mixed.keys
SELECT keys || 7, NULL::int2 || keys, '{}' || keys, keys || keys, '{7}' || keys, array_remove(keys, 0) || 5, array_position(keys, 2), array_positions(keys, 1) FROM mixed ORDER BY keys
SELECT keys, generate_subscripts(keys, 1), unnest(keys) FROM mixed ORDER BY 1, 2
SELECT min(keys), max(keys), count(DISTINCT keys) FROM mixed WHERE 2 = ANY (keys)
SELECT keys, lag(keys) OVER (ORDER BY keys DESC) FROM mixed ORDER BY 1
SELECT lag(indkey) OVER (ORDER BY keys) FROM vectors ORDER BY keys
SELECT count(*) FROM vectors JOIN lists ON numbers = keys
SELECT keys, (SELECT min(numbers) FROM lists WHERE numbers > keys), (SELECT max(numbers) FROM lists WHERE numbers <= keys) FROM vectors ORDER BY 1
DROP VIEW mixed, vectors
DROP TABLE pairs, lists
