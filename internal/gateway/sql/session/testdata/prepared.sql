CREATE TABLE items (id int PRIMARY KEY, name text)
PREPARE add_item (int, text) AS INSERT INTO items VALUES ($1, $2) RETURNING id
PREPARE find_item AS SELECT * FROM items WHERE id >= $1 ORDER BY id
PREPARE find_item AS SELECT 1
PREPARE broken AS SELECT * FROM missing
EXECUTE add_item(1, 'a'); EXECUTE add_item(1 + 1, NULL); EXECUTE add_item('3', 'c')
EXECUTE add_item(1, 'a')
EXECUTE add_item(4)
EXECUTE find_item(2)
CREATE INDEX ON items (name)
EXECUTE find_item(3)
ALTER TABLE items ADD COLUMN price int
EXECUTE find_item(3)
DEALLOCATE find_item
EXECUTE find_item(3)
DEALLOCATE find_item
DEALLOCATE ALL
EXECUTE add_item(9, 'z')
-- A cursor does not see later writes of its transaction.
DECLARE outside CURSOR FOR SELECT 1
BEGIN
INSERT INTO items SELECT n FROM generate_series(4, 9) n
DECLARE first CURSOR FOR SELECT id, name FROM items ORDER BY id
DECLARE second NO SCROLL CURSOR FOR SELECT id FROM items WHERE id > 5 ORDER BY id DESC
FETCH first
FETCH 2 FROM second
DELETE FROM items WHERE id > 2
MOVE 2 IN first
FETCH FORWARD 2 FROM first
FETCH ALL FROM first
FETCH first
CLOSE first
FETCH ALL second
FETCH first
ROLLBACK
FETCH second
