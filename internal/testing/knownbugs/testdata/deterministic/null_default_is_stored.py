"""A default that is the constant NULL is no default.

Expected, as on PostgreSQL: column_default is NULL, and the type can be changed.
Actual: column_default is the text NULL, and the change gives 42804.
--control omits the defaults.
"""
from harness import *

columns = "name text, code text" if IS_CONTROL else "name text DEFAULT NULL, code text DEFAULT NULL::text"
compare_with_postgres(f"""
CREATE TABLE items ({columns});
SELECT column_name, column_default IS NULL FROM information_schema.columns WHERE table_name = 'items' ORDER BY 1;
ALTER TABLE items ALTER code TYPE int USING code::int;
""", gateway_count=1)
