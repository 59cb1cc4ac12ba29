package memorylimit

import "strings"

func nestText(depth int, prefix, innermost, suffix string) string {
	return strings.Repeat(prefix, depth) + innermost + strings.Repeat(suffix, depth)
}

// listLargeStatements returns the longest and the deepest forms of the statements that release 0.3 lacks. Each can use the tables
// of createLargeValues, and the table items.
func listLargeStatements() []string {
	const depth, termCount = 990, 20_000
	deepSum, deepQuery := nestText(depth/2, "(1 + ", "id", ")"), nestText(depth/2, "SELECT * FROM (", "TABLE items", ") s")
	longList, longName := joinNumbered(termCount, "@", ", "), strings.Repeat("x", 3_000_000)
	wideQuery := "SELECT " + joinNumbered(1600, "repeat('x', 2000 + id) AS c@", ", ") + " FROM items"
	wideTable := "CREATE TABLE wide (" + joinNumbered(1599, "c@ int DEFAULT @ CHECK (c@ >= 0)", ", ") + "); "
	const indexedTable = "CREATE TABLE indexed (id int, body text, tags text[], document jsonb, terms tsvector); "
	const indexedRows = `INSERT INTO indexed (body) SELECT string_agg('a' || n, ' ') FROM generate_series(1, 90000) n;
		INSERT INTO indexed (tags) SELECT array_agg(n::text) FROM generate_series(1, 100000) n;
		INSERT INTO indexed (document) SELECT jsonb_object_agg(n, n) FROM generate_series(1, 50000) n;
		INSERT INTO indexed (document) VALUES ((repeat('{"a":', 127) || '1' || repeat('}', 127))::jsonb);
		INSERT INTO indexed (terms) SELECT value FROM vectors; `
	const invertedIndexes = `CREATE INDEX ON indexed USING gin (to_tsvector('english', body)); CREATE INDEX ON indexed USING gin (tags, terms);
		CREATE INDEX ON indexed USING gin (document); CREATE INDEX ON indexed USING gin (document jsonb_path_ops); `
	statements := []string{
		wideTable + "CREATE TABLE copied (LIKE wide INCLUDING ALL)",
		wideTable + "ALTER TABLE wide REPLICA IDENTITY FULL; CREATE PUBLICATION p FOR TABLE wide (" + joinNumbered(1599, "c@", ", ") + ")",
		wideTable + "INSERT INTO wide DEFAULT VALUES; ALTER TABLE wide ADD PRIMARY KEY (" + joinNumbered(32, "c@", ", ") + "), ADD UNIQUE NULLS NOT DISTINCT (" + joinNumbered(32, "c@+1", ", ") + ")",
		"CREATE TABLE counters (id int PRIMARY KEY, " + joinNumbered(1599, "c@ int NOT NULL DEFAULT 0", ", ") + "); ALTER TABLE counters " +
			joinNumbered(1599, "ALTER c@ SET (escrow = true)", ", ") + "; INSERT INTO counters VALUES (1); UPDATE counters SET " + joinNumbered(1599, "c@ = c@ + 1", ", ") + " WHERE id = 1",
		"CREATE PUBLICATION p FOR TABLE items WHERE (" + deepSum + " > 0); ALTER PUBLICATION p SET TABLE items WHERE (id IN (" + longList + "))",
		"CREATE PUBLICATION p FOR TABLE " + joinNumbered(termCount, "items", ", ") + "; DROP PUBLICATION IF EXISTS " + joinNumbered(termCount, "p@", ", "),
		"CREATE PUBLICATION p WITH (publish = '" + strings.Repeat("insert,", 400_000) + "insert')",
		"LOCK TABLE " + joinNumbered(termCount, "vectors", ", ") + " IN SHARE MODE",
		"CREATE PUBLICATION " + longName,
		"WITH " + joinNumbered(990, "w@ AS (INSERT INTO items VALUES (-@+1) RETURNING *)", ", ") + " TABLE w0",
		"WITH w0 AS (TABLE items), " + joinNumbered(900, "w@+1 AS (UPDATE items SET id = items.id FROM w@ WHERE items.id = w@.id RETURNING new.*)", ", ") + " TABLE w900",
		"WITH moved AS (DELETE FROM items RETURNING " + joinNumbered(1600, "repeat('x', 9000 + old.id) AS c@", ", ") + ") TABLE moved",
		indexedTable + invertedIndexes + indexedRows + "DELETE FROM indexed",
		indexedTable + indexedRows + invertedIndexes,
		indexedTable + invertedIndexes + "SELECT id FROM indexed WHERE terms @@ (SELECT value FROM queries WHERE name = 'prefixes')",
		indexedTable + invertedIndexes + "SELECT id FROM indexed WHERE tags && (SELECT array_agg(n::text) FROM generate_series(1, 200000) n)",
		indexedTable + invertedIndexes + "SELECT id FROM indexed WHERE document @> (SELECT jsonb_object_agg(n, n) FROM generate_series(1, 100000) n)",
		"SELECT format(repeat('%s', 99), " + joinNumbered(99, "repeat('x', 16000000)", ", ") + ")",
		"SELECT format('%2000000000s', 'x')",
	}
	for _, query := range []string{wideQuery, deepQuery, "SELECT " + deepSum + " FROM items", "SELECT id IN (" + longList + ") FROM items", "SELECT length('" + longName + "')"} {
		statements = append(statements, "CREATE TABLE copied AS "+query, "CREATE MATERIALIZED VIEW copied AS "+query+"; REFRESH MATERIALIZED VIEW copied")
	}
	for _, body := range []string{
		nestText(depth, "BEGIN ", "NULL;", " END;"),
		nestText(depth, "IF true THEN ", "NULL;", " END IF;"),
		nestText(depth, "DECLARE v text := repeat('x', 16000000); BEGIN ", "NULL;", " END;"),
		nestText(depth, "BEGIN ", "RAISE '%', repeat('x', 8000000);", " EXCEPTION WHEN raise_exception THEN RAISE; END;") + " EXCEPTION WHEN raise_exception THEN NULL;",
		nestText(depth/2, "BEGIN RAISE '%', repeat('x', 8000000); EXCEPTION WHEN raise_exception THEN ", "NULL;", " END;"),
		nestText(depth, "FOR r IN SELECT value FROM vectors LIMIT 1 LOOP ", "NULL;", " END LOOP;"),
		nestText(depth, "FOR r IN EXECUTE rpad('SELECT 1', 1000000) LOOP ", "NULL;", " END LOOP;"),
		nestText(depth, "FOR r IN EXECUTE 'SELECT $1' USING repeat('x', 8000000) LOOP ", "NULL;", " END LOOP;"),
		nestText(depth, "FOREACH t IN ARRAY ARRAY[repeat('x', 8000000)] LOOP ", "NULL;", " END LOOP;"),
		"t := 'DO $a$ BEGIN EXECUTE current_setting(''app.body'') || repeat('' '', 1000000); END $a$'; PERFORM set_config('app.body', t, true); EXECUTE t;",
		"DECLARE " + joinNumbered(termCount, "v@ int;", " ") + " BEGIN PERFORM ARRAY[" + joinNumbered(termCount/4, "v@", ", ") + "]; END;",
		joinNumbered(termCount/4, "PERFORM FROM items WHERE id = @;", " "),
		"PERFORM " + deepSum + " FROM items; t := '" + longName + "';",
		"FOR r IN " + wideQuery + " LOOP NULL; END LOOP;",
		"EXECUTE repeat('SELECT 1;', 10000);",
		"t := repeat('x', 16000000); RAISE NOTICE '" + strings.Repeat(" %", 100) + "', " + joinNumbered(100, "t", ", ") + ";",
		"t := repeat('x', 16000000); SELECT " + joinNumbered(1000, "t", ", ") + " INTO r;",
	} {
		statements = append(statements, "DO $$ DECLARE r record; t text; BEGIN "+body+" END $$")
	}
	return statements
}
