CREATE DOMAIN quantity AS int CHECK (VALUE > 0);
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE FUNCTION get_code() RETURNS text LANGUAGE sql RETURN 'a';
CREATE TABLE items (
	id int PRIMARY KEY DEFERRABLE, location point, amount quantity, code text DEFAULT get_code(), doubled int GENERATED ALWAYS AS (id * 2) STORED);
CREATE INDEX items_by_location ON items USING gist (location);
CREATE TRIGGER keep_row BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION keep_row();
CREATE TABLE prices (id int PRIMARY KEY, net int, gross int GENERATED ALWAYS AS (net * 2) VIRTUAL);
ALTER TABLE prices ENABLE ROW LEVEL SECURITY;
CREATE VIEW codes AS SELECT get_code();
COMMENT ON VIEW codes IS 'has no finding of its own';
CREATE UNLOGGED TABLE sessions (id int PRIMARY KEY);
INSERT INTO items VALUES (1, '(1,2)', 3), (2, NULL, 4);
INSERT INTO prices VALUES (1, 10);
INSERT INTO sessions VALUES (1);
