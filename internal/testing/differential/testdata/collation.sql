-- Under the collation "C" only ASCII characters are letters.
CREATE TABLE labels (id int PRIMARY KEY, plain text, bytes text COLLATE "C" CHECK (upper(bytes) <> 'É'));
INSERT INTO labels VALUES (1, 'école Été', 'école Été'), (2, 'é', 'é') RETURNING upper(bytes), upper(plain);
SELECT upper('é' COLLATE "C"), lower('ÉA' COLLATE "POSIX"), initcap('éa bÉc' COLLATE "C"), upper('é') COLLATE "C", upper('é' COLLATE "default");
SELECT upper(plain COLLATE "C"), upper(plain), upper(bytes), upper(bytes COLLATE "default"), upper(plain || bytes), upper(trim(bytes)) FROM labels ORDER BY id;
SELECT upper(CASE WHEN bytes > '' THEN plain END), upper(coalesce(plain, bytes)), upper(plain || length(bytes)), upper(bytes::varchar) FROM labels ORDER BY id;
SELECT upper(a), upper(b) FROM (SELECT plain COLLATE "C" || 'x' a, 'é' COLLATE "C" b FROM labels) s;
SELECT upper(a), upper(b), upper(c) FROM (SELECT plain COLLATE "C" a, plain b, bytes COLLATE "default" c FROM labels) s;
SELECT upper(a) FROM (SELECT plain FROM labels UNION ALL SELECT bytes FROM labels) s(a);
SELECT upper(a) FROM (VALUES ('é'), ('à' COLLATE "C")) s(a);
SELECT upper(max(bytes)), upper(max(plain)), upper((SELECT bytes FROM labels WHERE id = 2)), upper((SELECT plain FROM labels WHERE bytes = 'é')) FROM labels;
SELECT bytes ILIKE 'ÉCOLE%', bytes ILIKE 'éCOLE%', plain ILIKE 'ÉCOLE%', plain NOT ILIKE 'ÉCOLE%' COLLATE "C" FROM labels ORDER BY id;
SELECT upper(plain) FROM labels GROUP BY upper(plain COLLATE "C");
SELECT bytes ~ '^\w', plain ~ '^\w', bytes ~* 'COLE', plain ~ '^[[:alpha:] ]+$', plain ~ '\W', plain ~ '[^\W]$', plain ~ '[[:upper:]]' FROM labels ORDER BY id;
SELECT U&'\2003' ~ '\s', U&'\2003' ~ '\S', U&'\0663' ~ '\d', '«' ~ '[[:punct:]]', ']é' ~ '^[]\w]+$', '\w' ~ '\\w';
SELECT 'a' COLLATE "C" < 'b' COLLATE "POSIX";
SELECT upper(plain COLLATE "C" || bytes COLLATE "default") FROM labels;
SELECT plain COLLATE "default" ILIKE ('É' COLLATE "C" || '%') FROM labels;
SELECT coalesce(plain COLLATE "ucs_basic", 'a' COLLATE "C") FROM labels;
SELECT plain COLLATE "C" FROM labels UNION SELECT bytes COLLATE "default" FROM labels;
SELECT upper(a) FROM (VALUES ('é' COLLATE "default"), ('à' COLLATE "C")) s(a);
SELECT upper(a) FROM (SELECT plain COLLATE "default" FROM labels UNION ALL SELECT bytes FROM labels) s(a);
SELECT plain COLLATE "C" = bytes COLLATE "C", length(plain COLLATE "C") = length(plain COLLATE "POSIX"), upper((plain COLLATE "C") COLLATE "default") FROM labels;
SELECT CASE WHEN plain COLLATE "C" > 'a' THEN plain COLLATE "POSIX" END, (SELECT 'a' COLLATE "C") = 'a' COLLATE "POSIX" FROM labels;
SELECT 'a'::bpchar, ' a'::bpchar = 'a', 'a '::text = 'a'::bpchar, 'a '::varchar = 'a'::bpchar::text, nullif('a'::bpchar, 'b'), 'a'::bpchar || ' ';
SELECT a.id FROM labels a JOIN (SELECT DISTINCT plain::varchar FROM labels) b ON a.plain = b.plain WHERE a.plain = 'é'::bpchar;
SELECT 'a '::bpchar; -- unsupported
SELECT (plain || ' ')::bpchar FROM labels; -- unsupported
SELECT 'a '::varchar = 'a'::bpchar; -- unsupported
SELECT 'a'::bpchar = ANY ('{"a "}'::varchar[]); -- unsupported
DROP TABLE labels;
