"""ActiveRecord can load a schema.rb that it dumped from PostgreSQL, and can ask whether an extension is enabled.

Expected, as on PostgreSQL: no error. Actual: 0A000 for plpgsql, and 42P01 for pg_available_extensions.
--control reads only pg_extension.
"""
from harness import *

compare_with_postgres("SELECT 1 FROM pg_extension WHERE extname = 'missing';" if IS_CONTROL else """
SET client_min_messages = warning;
CREATE EXTENSION IF NOT EXISTS "plpgsql";
SELECT installed_version IS NOT NULL FROM pg_available_extensions WHERE name = 'missing';
""", gateway_count=1)
