"""Stored data of cdcf252 opens whole, and its rows satisfy its valid constraints.

A CHECK is stored as text. d01c3c0 changed the meaning of \\w and of COLLATE "C".
Expected: after the upgrade, a row that cdcf252 accepted can still be updated.
Actual: 23514.
--control restarts the cluster with cdcf252.
"""
from harness import *

VALUES_BY_CONDITION = {
    r"code !~ '\w'": "é",
    """lower(code COLLATE "C") = 'é'""": "É",
}

with Cluster(gateway_count=1, binary=os.environ["ORDEX_RELEASED"]) as cluster:
    connection = cluster.connect()
    for index, (condition, value) in enumerate(VALUES_BY_CONDITION.items()):
        connection.execute(f"CREATE TABLE items_{index} (id int PRIMARY KEY, code text CHECK ({condition}))")
        connection.execute(f"INSERT INTO items_{index} VALUES (1, '{value}')")
    cluster.stop()
    if not IS_CONTROL:
        cluster.binary = os.environ["ORDEX"]
        cluster.flags.append("--store-flag=--memory-limit=1GiB")
    cluster.start()
    outcomes = [get_outcome(cluster.connect(), f"UPDATE items_{index} SET code = code") for index in range(len(VALUES_BY_CONDITION))]
finish(set(outcomes) == {"UPDATE 1"}, f"the updates gave {outcomes}")
