"""docs/transactions.md: a session that has lost its advisory locks gets error 55000.

A gateway is paused until another session has taken its advisory lock. The former holder then runs COPY TO.
Expected: the client reports 55000.
Actual: the error follows the command tag, and psycopg reports another one, without a SQLSTATE.
--control runs a SELECT. The script depends on timing.
"""
from harness import *

with Cluster() as cluster:
    holder, sqlstate = cluster.connect(0), "no error"
    holder.execute("CREATE TABLE items (id int PRIMARY KEY)")
    holder.execute("SELECT pg_advisory_lock(1)")
    cluster.send_signal("gateway-1", signal.SIGSTOP)
    cluster.connect(1).execute("SELECT pg_advisory_lock(1)")
    cluster.send_signal("gateway-1", signal.SIGCONT)
    wait_until(lambda: get_outcome(cluster.connect(0), "TABLE items") == [], 30, "the gateway")
    try:
        if IS_CONTROL:
            holder.execute("TABLE items")
        else:
            with holder.cursor().copy("COPY items TO STDOUT") as copy:
                list(copy)
    except psycopg.Error as error:
        sqlstate = error.sqlstate
finish(sqlstate == "55000", f"the client reported the SQLSTATE {sqlstate}")
