"""A DELETE whose foreign key actions succeed in PostgreSQL's order succeeds.

Two keys of drafts cascade, and the order in which they delete two drafts decides whether a citation is removed before it restricts.
Actual: 23001, if the actions change over 2,048 rows that have actions themselves. --control has 100 such rows.
"""
from harness import *

ROW_COUNT = 100 if IS_CONTROL else 3000
compare_with_postgres(f"""
CREATE TABLE writers (id int PRIMARY KEY);
CREATE TABLE drafts (id int PRIMARY KEY, first_id int UNIQUE REFERENCES writers ON DELETE CASCADE, second_id int UNIQUE REFERENCES writers ON DELETE CASCADE);
CREATE TABLE citations (target_id int UNIQUE REFERENCES drafts ON DELETE RESTRICT, source_id int UNIQUE REFERENCES drafts ON DELETE CASCADE);
INSERT INTO writers SELECT generate_series(1, {ROW_COUNT});
INSERT INTO drafts SELECT id, nullif(id, 50), CASE id WHEN 50 THEN id END FROM writers;
INSERT INTO citations VALUES (51, 50);
DELETE FROM writers;
""", gateway_count=1)
