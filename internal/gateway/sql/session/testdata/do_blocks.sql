-- What migration tools emit.
DO $$ BEGIN CREATE TYPE do_state AS ENUM ('open', 'paid'); EXCEPTION WHEN duplicate_object THEN null; END $$
DO $$ BEGIN CREATE TYPE do_state AS ENUM ('open', 'paid'); EXCEPTION WHEN duplicate_object THEN null; END $$
CREATE TABLE do_orders (id int PRIMARY KEY, state do_state, note varchar(5), parent int)
DO $$ BEGIN
	IF NOT EXISTS (SELECT 1 FROM pg_constraint WHERE conname = 'do_parent') THEN -- A comment; with a semicolon.
		ALTER TABLE do_orders ADD CONSTRAINT do_parent FOREIGN KEY (parent) REFERENCES do_orders ON DELETE CASCADE;
	END IF;
	IF NOT EXISTS (SELECT FROM information_schema.columns WHERE table_name = 'do_orders' AND column_name = 'total') THEN
		ALTER TABLE do_orders ADD total numeric(6, 2); CREATE INDEX do_totals ON do_orders (total);
		INSERT INTO do_orders SELECT n, 'open', 'n' || n, nullif(n / 2, 0), n * 1.5 FROM generate_series(1, 6) n;
	END IF;
	PERFORM pg_advisory_xact_lock(hashtext('do'));
	END; $$ LANGUAGE plpgsql
DO LANGUAGE plpgsql 'BEGIN ALTER TABLE do_orders ADD total int; EXCEPTION WHEN duplicate_column OR SQLSTATE ''42P07'' THEN RAISE NOTICE ''%'', SQLSTATE; END'
DO $$ DECLARE r record; relation regclass := 'do_orders'; relation_id oid := 'do_orders'::regclass; BEGIN
	FOR r IN SELECT conname, conrelid::regclass AS owner FROM pg_constraint WHERE conrelid = relation AND conrelid = relation_id AND contype = 'f' LOOP
		EXECUTE format('ALTER TABLE %s RENAME CONSTRAINT %I TO %I', r.owner, r.conname, 'Do Parent');
		EXECUTE 'COMMENT ON TABLE ' || r.owner || ' IS ' || quote_literal(r.conname);
		RAISE NOTICE '%', r.owner;
	END LOOP; END $$
SELECT conname, obj_description(conrelid, 'pg_class') FROM pg_constraint WHERE conrelid = 'do_orders'::regclass AND contype = 'f'
DO $$ BEGIN CREATE TABLE do_undone (id int); INSERT INTO do_undone VALUES (1 / 0); EXCEPTION WHEN data_exception THEN CREATE TABLE do_log (id serial, line text); END $$
TABLE do_undone

-- Variables and their types.
DO $$ <<outer_block>> DECLARE a int := '5'; b CONSTANT numeric(4, 1) NOT NULL DEFAULT a / 3.0; c do_orders.note%TYPE; "D d" a%TYPE = 2.6; s do_state := 'paid'; list text[] := '{}'; BEGIN
	DECLARE a text := a || '!'; BEGIN outer_block.a := length(a); list := list || a; END;
	SELECT note INTO c FROM do_orders WHERE id = a;
	UPDATE do_orders SET state = s WHERE id <= "D d";
	GET DIAGNOSTICS a = ROW_COUNT;
	INSERT INTO do_log (line) VALUES (concat_ws(' ', a, b, c, "D d", s, list, found, s > 'open'));
	SELECT count(*) + a, id / "D d" FROM do_orders GROUP BY id / "D d" ORDER BY id / "D d" DESC LIMIT a INTO a, c;
	INSERT INTO do_log (line) VALUES (a || c);
	END outer_block $$
DO $$ DECLARE c do_orders.note%TYPE := 'too long'; BEGIN END $$
DO $$ DECLARE c varchar(2); BEGIN c := 123; END $$
DO $$ DECLARE a int NOT NULL := 1; BEGIN a := NULL; END $$
DO $$ DECLARE a CONSTANT int := 1; BEGIN a := 2; END $$
DO $$ DECLARE a missing_type; BEGIN END $$
DO $$ DECLARE id int; BEGIN PERFORM id FROM do_orders; END $$
DO $$ DECLARE r record; BEGIN PERFORM r.id; END $$
DO $$ DECLARE r record; BEGIN SELECT 1 AS a INTO r; r.a := r.a + 1.4; ASSERT r.a = 2; PERFORM r.b; END $$
DO $$ DECLARE a int; BEGIN a := id FROM do_orders; END $$
DO $$ DECLARE a int; BEGIN a := count(*) FROM do_orders; ASSERT a = 5, 'six'; EXCEPTION WHEN OTHERS THEN END $$
DO $$ DECLARE r record; BEGIN ASSERT r IS NULL AND NOT r IS NOT NULL; SELECT 1, NULL INTO r; ASSERT NOT (r IS NULL OR r IS NOT NULL); SELECT 1 INTO r; ASSERT r IS NOT NULL; END $$
DO $$ DECLARE a do_state := 'open'; b do_state; BEGIN ALTER TYPE do_state RENAME VALUE 'open' TO 'new'; SELECT state INTO STRICT b FROM do_orders WHERE state = a LIMIT 1; RAISE 'undo'; END $$
CREATE TYPE do_phase AS ENUM ('open', 'pending')
DO $$ DECLARE a do_phase; b do_phase := 'open'; c do_phase[]; r record; BEGIN
	SELECT b AS state INTO r;
	FOREACH a IN ARRAY ARRAY[b, b] LOOP
		IF a::text = 'open' THEN
			ALTER TYPE do_phase RENAME VALUE 'open' TO 'legacy'; ALTER TYPE do_phase RENAME VALUE 'pending' TO 'open';
		END IF;
		INSERT INTO do_log (line) VALUES (a::text);
	END LOOP;
	a := 'open'; c := '{open,legacy}';
	INSERT INTO do_log (line) VALUES (format('%s %s %s %s', a, b, c, r.state));
	ASSERT b = 'legacy' AND a > b AND r.state::text = 'legacy';
	BEGIN ALTER TYPE do_phase RENAME VALUE 'open' TO 'undone'; a := 'undone'; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END;
	ASSERT a::text = 'open';
	END $$
SELECT line FROM do_log WHERE line LIKE '%legacy%' ORDER BY line

-- INTO, EXECUTE and loops.
DO $$ DECLARE a int; BEGIN SELECT id INTO STRICT a FROM do_orders; END $$
DO $$ DECLARE a int; BEGIN EXECUTE 'SELECT id FROM do_orders WHERE id = $1' INTO STRICT a USING 0; END $$
DO $$ DECLARE a int; BEGIN DELETE FROM do_orders RETURNING id INTO a; END $$
DO $$ DECLARE a int; BEGIN DELETE FROM do_orders INTO a; END $$
DO $$ BEGIN SELECT 1; END $$
DO $$ BEGIN EXECUTE NULL; END $$
DO $$ BEGIN EXECUTE ''; EXECUTE 'SELECT 1; DO $x$ BEGIN INSERT INTO do_log (line) VALUES (''nested''); END $x$'; END $$
DO $$ DECLARE r record; a int; t text := ''; word text; BEGIN
	FOR r IN SELECT * FROM do_orders ORDER BY id LOOP
		CONTINUE WHEN r.state = 'open';
		BEGIN
			INSERT INTO do_orders (id, parent) VALUES (r.id + 10, r.id * 3) RETURNING id INTO a;
			t := t || a;
		EXCEPTION WHEN foreign_key_violation THEN
			GET STACKED DIAGNOSTICS word = CONSTRAINT_NAME;
			t := t || word;
		END;
	END LOOP;
	<<rows>> FOR a, word IN EXECUTE 'SELECT id, state FROM do_orders WHERE id > $1 ORDER BY $2, id' USING 4, 0 LOOP
		FOR i IN REVERSE a..1 BY 2 LOOP t := t || i; CONTINUE rows WHEN i < 4; EXIT rows WHEN word IS NULL; END LOOP;
	END LOOP rows;
	FOREACH word IN ARRAY ARRAY['x', NULL, 'y'] LOOP t := concat(t, word); END LOOP;
	WHILE a < 20 LOOP a := a + 4; END LOOP;
	FOR r IN DELETE FROM do_orders WHERE id = 3 RETURNING total LOOP t := t || r.total; END LOOP;
	INSERT INTO do_log (line) VALUES (t || a || found);
	RETURN;
	RAISE 'not reached';
	END $$

-- Errors and transactions.
DO $$ BEGIN RAISE DEBUG 'a'; RAISE LOG 'b'; RAISE INFO '%%% % %', true, NULL, ARRAY[1]; RAISE WARNING 'd'; RAISE NOTICE unique_violation; END $$
DO $$ BEGIN RAISE EXCEPTION 'a' USING ERRCODE = 'null_value_not_allowed', HINT = 'b'; END $$
DO $$ BEGIN RAISE SQLSTATE 'AB123'; EXCEPTION WHEN SQLSTATE 'AB000' THEN RAISE; END $$
DO $$ BEGIN RAISE; END $$
DO $$ BEGIN RAISE NOTICE 'not sent'; RAISE '% %', 1; END $$
DO $$ BEGIN RAISE NOTICE 'not sent'; IF false THEN SELEC 1; END IF; END $$
DO $$ BEGIN EXCEPTION WHEN missing_condition THEN END $$
DO $$ BEGIN EXIT; END $$
DO $$ BEGIN IF true THEN $$
DO $$ DECLARE $$
DO $$ $$
DO $$ BEGIN END $$ LANGUAGE missing_language
DO $$ BEGIN CREATE INDEX CONCURRENTLY ON do_orders (note); END $$
DO $$ BEGIN SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; END $$
DO $$ BEGIN SAVEPOINT a; END $$
DO $$ BEGIN DELETE FROM do_orders; RAISE 'undo'; EXCEPTION WHEN no_data_found THEN END $$
BEGIN; INSERT INTO do_log (line) VALUES ('kept'); SAVEPOINT a
DO $$ BEGIN DELETE FROM do_log; BEGIN DROP TABLE do_orders; RAISE 'undo'; EXCEPTION WHEN no_data_found THEN END; END $$
ROLLBACK TO a; DO $$ BEGIN SET timezone = 'Asia/Tokyo'; INSERT INTO do_orders VALUES (1); EXCEPTION WHEN unique_violation THEN END $$; SHOW timezone
COMMIT
SET statement_timeout = 50; DO $$ BEGIN LOOP BEGIN LOOP END LOOP; EXCEPTION WHEN OTHERS THEN END; END LOOP; END $$
SET statement_timeout = 50; DO $$ BEGIN LOOP CONTINUE; END LOOP; END $$
CREATE ROLE do_reader; GRANT SELECT ON do_orders TO do_reader
SET ROLE do_reader
DO $$ BEGIN PERFORM FROM do_orders; EXECUTE 'DELETE FROM do_orders'; EXCEPTION WHEN insufficient_privilege THEN PERFORM FROM do_log; END $$
RESET ROLE; DROP OWNED BY do_reader; DROP ROLE do_reader
SELECT line FROM do_log ORDER BY id
SELECT * FROM do_orders ORDER BY id

-- EXECUTE runs its statement to the end, although INTO takes only the first row.
CREATE TABLE do_counts (position int, count bigint); CREATE SEQUENCE do_numbers
DO $$ DECLARE first_value int; row_count int; BEGIN
	EXECUTE 'INSERT INTO do_counts SELECT n, 0 FROM generate_series(1, 3) n RETURNING position' INTO first_value;
	GET DIAGNOSTICS row_count = ROW_COUNT;
	INSERT INTO do_counts VALUES (4, first_value), (5, row_count);
	EXECUTE 'SELECT nextval(''do_numbers'') FROM generate_series(1, 5)' INTO first_value;
	GET DIAGNOSTICS row_count = ROW_COUNT;
	INSERT INTO do_counts VALUES (6, first_value), (7, row_count), (8, currval('do_numbers'));
	END $$
DO $$ DECLARE first_value int; BEGIN EXECUTE 'SELECT position FROM do_counts' INTO STRICT first_value; END $$
SELECT * FROM do_counts ORDER BY position
DROP TABLE do_counts; DROP SEQUENCE do_numbers
