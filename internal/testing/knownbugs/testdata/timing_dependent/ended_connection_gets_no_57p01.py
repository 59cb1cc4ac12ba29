"""A drain, and pg_terminate_backend, end a connection with 57P01.

Expected: as on PostgreSQL, the client of a running statement receives FATAL 57P01, which tells it that the statement was aborted.
Actual: the socket is shut down before the error is written. The client sees only a lost connection, which docs/clients.md
defines as an unknown outcome.
--control ends the statements with pg_cancel_backend, and expects 57014.
"""
from harness import *

flags = ["--gateway-flag=--drain-delay=1s", "--gateway-flag=--drain-timeout=1s"]
with Cluster(flags=flags) as cluster:
    outcomes = {}
    for trigger in ("terminate", "drain"):
        connection = cluster.connect(0)
        process_id = connection.info.backend_pid
        # libpq discards the SQLSTATE of a FATAL error, so the reply is read from the socket.
        stream = socket.socket(fileno=os.dup(connection.pgconn.socket))
        stream.settimeout(20)
        sql = b"SELECT pg_sleep(15)\0"
        stream.sendall(b"Q" + struct.pack(">i", len(sql) + 4) + sql)
        time.sleep(0.5)
        if IS_CONTROL or trigger == "terminate":
            cluster.connect(1).execute(f"SELECT pg_{'cancel' if IS_CONTROL else 'terminate'}_backend({process_id})")
        else:
            cluster.send_signal("gateway-1", signal.SIGTERM)
        reply, expected_field = b"", b"C57014\0" if IS_CONTROL else b"C57P01\0"
        while expected_field not in reply and (data := stream.recv(4096)):
            reply += data
        outcomes[trigger] = expected_field in reply
finish(all(outcomes.values()), f"the client received the SQLSTATE: {outcomes}")
