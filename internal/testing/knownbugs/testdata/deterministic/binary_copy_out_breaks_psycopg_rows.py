"""psycopg 3 works with Ordex, and COPY TO STDOUT has PostgreSQL's binary format and framing.

The protocol sends one CopyData message per row. PostgreSQL puts the binary header into the message of the first row,
or of the trailer if there is no row.
Expected: Copy.rows() returns the table's rows, or none for an empty result.
Actual: the header is a message of its own, which psycopg parses as a row, so every binary export fails.
--control uses the text format.
"""
from harness import IS_CONTROL, Cluster, finish


def export_orders(connection, condition):
    copy_format = "text" if IS_CONTROL else "binary"
    try:
        with connection.cursor().copy(f"COPY (SELECT * FROM orders WHERE {condition} ORDER BY id) TO STDOUT (FORMAT {copy_format})") as copy:
            copy.set_types(["int4", "text"])
            return list(copy.rows())
    except Exception as error:
        return f"{type(error).__name__}: {error}"


with Cluster() as cluster:
    cluster.connect().execute("CREATE TABLE orders (id integer PRIMARY KEY, status text); INSERT INTO orders VALUES (1, 'paid'), (2, 'new')")
    results = [export_orders(cluster.connect(), condition) for condition in ("id > 0", "id < 0")]
finish(results == [[(1, "paid"), (2, "new")], []], f"two rows: {results[0]}; no row: {results[1]}")
