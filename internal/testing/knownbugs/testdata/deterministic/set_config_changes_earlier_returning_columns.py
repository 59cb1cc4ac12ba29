"""Set_config does not change the columns that precede it in RETURNING.

Expected, as on PostgreSQL and d01c3c0: the date is that of the previous time zone, 2024-01-01.
Actual: it is that of the new zone, 2024-01-02.
With --control the list belongs to a SELECT.
"""
from harness import IS_CONTROL, compare_with_postgres

targets = "created_at::date, set_config('timezone', 'Asia/Tokyo', true)"
compare_with_postgres(f"""
SET timezone = 'UTC';
CREATE TABLE events (id int PRIMARY KEY, created_at timestamptz);
INSERT INTO events VALUES (1, '2024-01-01 20:00+00');
{f"SELECT {targets} FROM events" if IS_CONTROL else f"UPDATE events SET created_at = created_at RETURNING {targets}"};
""")
