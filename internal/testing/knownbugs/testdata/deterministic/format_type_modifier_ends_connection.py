"""A statement gives a result or an error, and does not end its connection with a panic.

Expected: format_type ignores a modifier that its type does not have, and returns 'integer', 'text' and 'date'.
Actual: the gateway panics and closes the connection without an error message, which aborts the open transaction.
--control passes -1 as the modifier.
"""
from harness import IS_CONTROL, Cluster, finish, get_outcome

modifier = -1 if IS_CONTROL else 8
with Cluster() as cluster:
    outcomes = [get_outcome(cluster.connect(), f"SELECT format_type({type_oid}, {modifier})") for type_oid in (23, 25, 1082)]
    has_panic = "panic" in cluster.read_log("gateway-1")
finish(not has_panic and "ERROR connection lost" not in outcomes, f"outcomes {outcomes}; panic in the gateway's log: {has_panic}")
