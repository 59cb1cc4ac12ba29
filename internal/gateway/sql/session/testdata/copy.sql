CREATE TABLE parts (id serial PRIMARY KEY, name text NOT NULL UNIQUE, weight int DEFAULT 7 CHECK (weight > 0))
COPY parts (name) FROM STDIN
	bolt
	nut
COPY parts FROM STDIN WITH (FORMAT csv, HEADER true)
	id,name,weight
	10,"washer, flat",
COPY (SELECT * FROM parts ORDER BY id) TO STDOUT
COPY parts (weight, name) TO STDOUT WITH (FORMAT csv, HEADER, FORCE_QUOTE (name))
-- One bad row fails the whole COPY.
COPY parts (id, name, weight) FROM STDIN CSV
	20,gear,1
	21,cog,0
COPY parts (id, name) FROM STDIN CSV
	20,gear
	21,bolt
COPY parts (id, name) FROM STDIN CSV
	20,gear
	x,cog
COPY parts (id, name) FROM STDIN CSV
	20,
SELECT count(*) FROM parts
COPY parts (name, name) FROM STDIN
COPY parts (missing) FROM STDIN
COPY missing FROM STDIN
COPY parts (missing) TO STDOUT
COPY (DELETE FROM parts WHERE id = 10 RETURNING name) TO STDOUT
COPY (DELETE FROM parts) TO STDOUT
BEGIN
COPY parts (id, name) FROM STDIN CSV
	30,spring
SELECT id FROM parts WHERE name = 'spring'
ROLLBACK
SELECT id FROM parts ORDER BY id
