"""A serial column can become nullable. GORM's second AutoMigrate does that to an autoIncrement field outside the primary key.

Expected, as on PostgreSQL: the column accepts NULL and keeps its default. Actual: 42P16.
--control uses an integer column with a nextval default.
"""
from harness import *

definition = "bigint NOT NULL DEFAULT nextval('numbers')" if IS_CONTROL else "bigserial"
compare_with_postgres(f"""
CREATE SEQUENCE numbers;
CREATE TABLE orders (id int PRIMARY KEY, number {definition});
ALTER TABLE orders ALTER COLUMN number DROP NOT NULL;
INSERT INTO orders VALUES (1, DEFAULT), (2, NULL) RETURNING *;
""", gateway_count=1)
