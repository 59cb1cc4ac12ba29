"""A role can log in with the password that CREATE ROLE was given.

Expected: libpq logs in with each password, as it does to PostgreSQL.
Actual: 28P01 for passwords with a zero-width space, or with a character that Unicode 3.2 lacks and NFKC maps to an older one,
because the gateway's SASLprep differs from libpq's. The control uses other non-ASCII characters.
"""
from harness import *

characters = "\u00e9\ufb01\U0001f600" if IS_CONTROL else "\u200b\u2150\u32ff\U0001f130"
refused = []
with Cluster(gateway_count=1) as cluster:
    for index, character in enumerate(characters):
        password = f"pass{character}word"
        cluster.connect().execute(f"CREATE USER user_{index} PASSWORD '{password}'")
        try:
            cluster.connect(user=f"user_{index}", password=password).close()
        except psycopg.OperationalError:
            refused.append(f"U+{ord(character):04X}")
finish(not refused, f"characters with which the login fails: {refused}")
