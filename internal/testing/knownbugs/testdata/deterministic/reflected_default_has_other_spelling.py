"""Catalogs show a default as PostgreSQL spells it, since TypeORM compares that text and ActiveRecord parses it.

Expected, as on PostgreSQL: ('now'::text)::date, 0.00001, 0.5 and '02:00:00'::interval.
Actual: the nested cast has no parentheses, and the constants are not normalized.
--control uses defaults that need no normalization.
"""
from harness import *

columns = "a date DEFAULT CURRENT_DATE, b float8 DEFAULT 0.00001" if IS_CONTROL else """a date DEFAULT ('now'::text)::date,
    b timestamptz DEFAULT ('now'::text)::timestamp(6) with time zone, c float8 DEFAULT 1e-5, d numeric DEFAULT .5,
    e interval DEFAULT interval '2 hours'"""
compare_with_postgres(f"""
CREATE TABLE items ({columns});
SELECT column_default FROM information_schema.columns WHERE table_name = 'items' ORDER BY ordinal_position;
""", gateway_count=1)
