CREATE TABLE replica_parents (id int PRIMARY KEY)
CREATE TABLE replica_children (id int PRIMARY KEY, parent_id int REFERENCES replica_parents ON DELETE CASCADE)
INSERT INTO replica_parents VALUES (1), (2); INSERT INTO replica_children VALUES (1, 1), (2, 2)
SET session_replication_role = other
SET session_replication_role = replica
DELETE FROM replica_parents WHERE id = 1
INSERT INTO replica_children VALUES (3, 3)
INSERT INTO replica_children VALUES (3, 2)
SET session_replication_role = local
INSERT INTO replica_children VALUES (4, 4)
RESET session_replication_role
DELETE FROM replica_parents WHERE id = 2
SELECT * FROM replica_children ORDER BY id
CREATE ROLE replica_user
SET ROLE replica_user
SET session_replication_role = replica
SELECT set_config('session_replication_role', 'replica', false)
SHOW session_replication_role
RESET ROLE
DROP ROLE replica_user

-- A parent that the transaction has inserted, and removed as a replica, is missing.
CREATE TABLE own_orders (id int PRIMARY KEY);
CREATE TABLE own_items (order_id int REFERENCES own_orders);
BEGIN; SET LOCAL session_replication_role = origin; INSERT INTO own_orders VALUES (1);
SET LOCAL session_replication_role = replica; DELETE FROM own_orders;
SET LOCAL session_replication_role = origin; INSERT INTO own_items VALUES (1);
COMMIT;
