"""The statements with which drizzle-kit removes a label of an enum succeed if a column has a default.

Expected, as on PostgreSQL: the columns end with the enum type, also after a change to text and back.
Actual: SET DEFAULT gives 42704, and the change to the enum 42804.
--control drops the defaults instead.
"""
from harness import *

def format_default_action(value):
    return "DROP DEFAULT" if IS_CONTROL else "SET DEFAULT " + value


compare_with_postgres(f"""
CREATE TYPE mood AS ENUM ('ok', 'sad', 'unused');
CREATE TABLE users (id int PRIMARY KEY, latest mood DEFAULT 'ok', history mood[] DEFAULT '{{ok}}');
INSERT INTO users VALUES (1);
ALTER TABLE users ALTER latest SET DATA TYPE text;
ALTER TABLE users ALTER latest SET DEFAULT 'ok'::text;
ALTER TABLE users ALTER history SET DATA TYPE text;
ALTER TABLE users ALTER history SET DEFAULT '{{ok}}'::text;
DROP TYPE public.mood;
CREATE TYPE public.mood AS ENUM ('sad', 'ok');
ALTER TABLE users ALTER latest {format_default_action("'ok'::public.mood")};
ALTER TABLE users ALTER latest SET DATA TYPE public.mood USING latest::public.mood;
ALTER TABLE users ALTER history {format_default_action("'{ok}'::public.mood[]")};
ALTER TABLE users ALTER history SET DATA TYPE public.mood[] USING history::public.mood[];
INSERT INTO users VALUES (2) RETURNING *;
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'users'::regclass AND attnum > 0 ORDER BY attnum;

CREATE TABLE notes (state mood {"" if IS_CONTROL else "DEFAULT 'ok'"});
ALTER TABLE notes ALTER state TYPE text;
ALTER TABLE notes ALTER state TYPE mood USING state::mood;
""", gateway_count=1)
