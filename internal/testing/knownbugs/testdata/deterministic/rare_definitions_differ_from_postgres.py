"""Statements give PostgreSQL's results and SQLSTATEs.

Actual: ALTER TABLE accepts a foreign key from numeric to integer. --control declares the key in CREATE TABLE.
"""
from harness import *

compare_with_postgres("CREATE TABLE parents (id int PRIMARY KEY);\n" + (
    "CREATE TABLE children (id numeric REFERENCES parents);\n" if IS_CONTROL else
    "CREATE TABLE children (id numeric);\nALTER TABLE children ADD FOREIGN KEY (id) REFERENCES parents;\n"), gateway_count=1)
