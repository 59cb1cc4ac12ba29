SELECT sum(n) FILTER (WHERE c ~ '[[:alpha:]]'), sum(n) FILTER (WHERE c ~ '[[:upper:]]'), sum(n) FILTER (WHERE c ~ '[[:lower:]]'), sum(n) FILTER (WHERE c ~ '[[:graph:]]'), sum(n) FILTER (WHERE c ~ '[[:punct:]]'), sum(n) FILTER (WHERE c ~ '[[:cntrl:]]'), sum(n) FILTER (WHERE c ~* '[a-z]'), sum(n) FILTER (WHERE c ~* '[^à-ž]'), sum(n) FILTER (WHERE c ~* '[[:upper:]]'), sum(n::bigint * ascii(lower(c))), sum(n::bigint * ascii(upper(c))), sum(n) FILTER (WHERE initcap('a' || c || 'b') LIKE '%b') FROM (SELECT n, chr(n) AS c FROM generate_series(1, 196607) n WHERE n NOT BETWEEN 55296 AND 57343) characters;
SELECT p, string_agg(t, '' ORDER BY ascii(t)) FILTER (WHERE t ~ p), string_agg(t, '' ORDER BY ascii(t)) FILTER (WHERE t ~* p) FROM unnest(ARRAY['s', 'ſ', 'K', '[^k]', 'σ', 'ς', 'ǅ', '[ǅ-ǅ]', 'ɤ', '[]a]', '[^]a]', '[a-]', '[-a]', '[]-a]', '[\]\\]', '[[]', '[\w-]', '\.', '\^', '[[=a=]]', '[[.-.]]', '[[.a.]-k]', '^a{01}$', '^\d{00,01}$', '[\t\d]', '\W', '[^\W]', '[a^]', '(?:a|S)']) WITH ORDINALITY patterns (p, position), unnest(ARRAY['a', 'A', 's', 'S', 'ſ', 'k', 'K', 'K', 'σ', 'ς', 'Σ', 'ǅ', 'ǆ', 'Ǆ', 'Ɤ', '-', ']', '[', '\', '^', '.', '1', E'\t']) t GROUP BY p, position ORDER BY position;
SELECT 'ſ' ~* 's' COLLATE "C", 'S' ~* 's' COLLATE "C", 'Ɤ' ILIKE 'ɤ';
SELECT 'a' ~ '[z-a]';
SELECT 'a' ~ '[a-\d]';
SELECT 'a' ~ '[]';
SELECT 'a' ~ '[a';
SELECT 'a' ~ '[[:alpha:]';
SELECT hashtext(t), hashtextextended(t, n * 1234567890123 - 7), hashtextextended(t, 0) FROM generate_series(0, 300) n, left(repeat(md5(n::text) || 'é€', 10), n) t;
