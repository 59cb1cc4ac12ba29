CREATE TABLE documents (id int PRIMARY KEY, raw json, body jsonb DEFAULT '{}', parent int);
INSERT INTO documents SELECT n, value, value, nullif(n / 4, 0) FROM json_array_elements(' [null, true, false, 1, 1.0, -0, -2.50e2, 1e-3, 10, "", "a", "b\n\u00e9\ud83d\ude00\/\u0001\"", [], {}, [ 1 ], [[]], [null], [1, "a", {"a": 1.00}], [2, [1, 3]], {"a":1}, {"a": 1.0}, {"aa": 1}, {"b": 1}, {"bb": 2, "a" : {"b": [1, {"c": "}],"}]}, "c": null, "bb": 3}, {"\u0061": "x", "0": true}]') WITH ORDINALITY e (value, n);
INSERT INTO documents VALUES (100, NULL, NULL), (101, ' {"a": 2} ', DEFAULT);
INSERT INTO documents VALUES (102, $1, $2); -- parameters: {"z":  1}|{"z":1,"a":[true]}
SELECT * FROM documents ORDER BY body, id;
SELECT a.id, b.id, a.body < b.body, a.body = b.body, a.body @> b.body, a.body <@ b.body, a.body || b.body FROM documents a, documents b;
SELECT count(*), min(id) FROM documents GROUP BY body;
SELECT id FROM documents WHERE body IN ('1.00', '{"a": 1}');
SELECT id, body #- '{a}', body #- '{a,b,-1}', body #- '{}', body #- '{z,y}' FROM documents WHERE jsonb_typeof(body) = 'object' AND jsonb_typeof(body -> 'a') IS DISTINCT FROM 'array';
SELECT id, body #- '{0}', body #- '{9}' FROM documents WHERE jsonb_typeof(body) = 'array';
SELECT '1'::jsonb #- '{a}';
SELECT id, e.*, t.* FROM (SELECT * FROM documents WHERE jsonb_typeof(body) = 'object' AND json_typeof(raw) = 'object' OFFSET 0) d, jsonb_each(body) e, json_each_text(raw) WITH ORDINALITY t (k, v);
SELECT key, value FROM jsonb_each_text($1); -- parameters: {"b": null, "a": [1]}
SELECT * FROM jsonb_each('[1]');
CREATE INDEX ON documents (body DESC);
SELECT id, body FROM documents WHERE body > '"a"' ORDER BY body DESC, id LIMIT 20;
SELECT id, body FROM documents WHERE body = $1; -- parameters: {"a":1.000}
SELECT id, raw -> 'a', raw ->> 'bb', raw -> 0, raw ->> -1, raw #> '{a,b,1}', raw #>> '{}', json_typeof(raw), json_extract_path_text(raw, 'a', 'b') FROM documents;
SELECT id, body -> 'a', body ->> 'c', body -> 0, body ->> -1, body #> '{0}', body #>> '{a,b,-1,c}', body #>> '{}', body #> '{a,NULL}', jsonb_typeof(body), jsonb_extract_path(body, 'a') FROM documents;
SELECT id, body['a']['b'][-1], body[0], body['1'], body[parent], body[$1] FROM documents; -- parameters: a
SELECT id, body ? 'a', body ?| '{b,c}', body ?& ARRAY['a', 'c', NULL], body::text, body::json, raw::jsonb FROM documents;
SELECT id FROM documents WHERE body ->> $1 = $2 OR body @> $3; -- parameters: a|x|[1]
SELECT id, body - 'a', body - '{a,c}'::text[], jsonb_set(body, '{0}', '[7]'), jsonb_set(body, '{-9}', '7'), jsonb_set(body, '{1,5}', '7'), jsonb_set(body, '{1}', '7', false) FROM documents WHERE id > 12;
SELECT id FROM documents WHERE id > 12 AND body - 'a' = '{}';
SELECT id, body - 0, body - -1, jsonb_array_length(body), e, e.value, t FROM documents, jsonb_array_elements(body) e, json_array_elements_text(raw) t WHERE id BETWEEN 13 AND 19;
SELECT id, jsonb_object_keys(body), json_object_keys(raw) FROM documents WHERE id > 19;
SELECT id, body::int, body::numeric, body::float8, 'true'::jsonb::bool FROM documents WHERE id BETWEEN 4 AND 9 OR id = 1;
UPDATE documents SET body = jsonb_set(body, '{a,b,1,d}', to_jsonb(id)) || '{"e": 1}' WHERE id = 24 RETURNING body;
SELECT json_build_object('a', id, id, raw, true, body, 'n', NULL), jsonb_build_object('bb', 1, 'a', raw), json_build_array(id, 'x', ARRAY[parent, 1], raw), jsonb_build_array(), json_build_object(), to_json(parent), to_jsonb(raw) FROM documents;
SELECT json_build_array(1.50, 'NaN'::numeric, '-Infinity'::float8, 1e30::float8, date '2020-01-02', timestamp '2020-01-02 03:04:05.6', timestamptz '2020-01-02 03:04+02', timestamptz '0044-03-15 12:00+00 BC', timestamptz 'infinity', interval '1 day', '\x00'::bytea, 1::oid, '{}'::int[], ARRAY['"']);
SELECT parent, json_agg(raw ORDER BY id), jsonb_agg(raw ORDER BY id DESC), json_agg(ARRAY[id] ORDER BY id), json_agg(DISTINCT id % 2), json_object_agg(id, parent ORDER BY id), jsonb_object_agg(id % 2, body ORDER BY id) FILTER (WHERE id > 6) FROM documents GROUP BY parent;
SELECT p.id, json_agg(c ORDER BY c.id), coalesce(jsonb_agg(c.* ORDER BY c.id) FILTER (WHERE c.id IS NOT NULL), '[]') FROM documents p LEFT JOIN documents c ON c.parent = p.id GROUP BY p.id;
SELECT to_jsonb(p), row_to_json(c), to_json(c), json_build_object('child', c) FROM documents p LEFT JOIN LATERAL (SELECT id, NULL::int n FROM documents WHERE parent = p.id ORDER BY id LIMIT 2) c ON true;
SELECT p.id, children.data FROM documents p LEFT JOIN LATERAL (SELECT coalesce(json_agg(json_build_array(c.id, c.body) ORDER BY c.id DESC), '[]'::json) data FROM (SELECT *, row_number() OVER (ORDER BY id DESC) FROM documents WHERE parent = p.id ORDER BY id DESC LIMIT 3) c) children ON true;
SELECT p.id, (SELECT json_agg(c) FROM (SELECT id FROM documents WHERE parent = p.id ORDER BY id DESC) c), json_agg(id) OVER (ORDER BY id ROWS 1 PRECEDING) FROM documents p;
SELECT array_agg(body ORDER BY id), array_agg(raw ORDER BY id) FROM documents;
SELECT '{"a": 1,}'::json;
SELECT ''::jsonb;
SELECT '"\u0000"'::jsonb;
SELECT '"\ud83d"'::jsonb;
SELECT '1e999999'::jsonb;
SELECT '"1"'::jsonb::int;
SELECT '1'::jsonb - 'a';
SELECT jsonb_array_length('{}');
SELECT json_build_object('a');
SELECT json_build_object(NULL, 1);
SELECT raw = raw FROM documents;
SELECT DISTINCT raw FROM documents;
SELECT raw FROM documents UNION SELECT raw FROM documents;
SELECT max(body) FROM documents;
CREATE INDEX ON documents (raw);
SELECT body @? '$.a' FROM documents; -- unsupported
SELECT jsonb_pretty(body) FROM documents; -- unsupported
ALTER TABLE documents ALTER raw TYPE jsonb, ADD extra jsonb DEFAULT '{"a":1}';
SELECT * FROM documents WHERE raw = body;
DROP TABLE documents;
SELECT jsonb_build_object('bb', 1e20::float8, 'a', ARRAY['x', NULL, 'y"'], 'c', '{"z": 1,  "y":[1,2]}'::json, 'a', ARRAY[1e-7::real], '', ARRAY[]::int[], 'ab', 1.50);
SELECT jsonb_build_object(10, 'a', 9, 'b', true, ARRAY[1, 2]), jsonb_build_array('NaN'::float8, ARRAY['[1,2]'::json], NULL::json, 'a'::char(3));
SELECT jsonb_build_object('', 1, NULL::text, 2);
SELECT jsonb_agg(v), jsonb_agg(ARRAY[n, n]), jsonb_agg(n * 1e30::float8), json_agg(v) FROM (VALUES (1, '{"b":1,"a":2}'::json), (2, NULL)) t (n, v);

-- A path is checked only as far as it is followed
SELECT '[]'::jsonb #- '{a}', '{}'::jsonb #- '{NULL}', jsonb_set('[]', '{a}', '1', false);
SELECT jsonb_set('[]', '{a}', '1');
SELECT '{"a": []}'::jsonb #- '{a,b}';
SELECT '{"a": 1}'::jsonb #- '{b,NULL}', jsonb_set('[1]', '{3,NULL}', '2'), '{"": 1}'::jsonb #- '{""}';
SELECT '{"a": 1}'::jsonb #- '{a,NULL}';
SELECT jsonb_set('{}', '{NULL}', '1');
