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
