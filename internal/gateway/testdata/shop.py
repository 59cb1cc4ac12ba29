"""Runs the client contract of clients_test.go with psycopg 3."""
import contextlib
import os
import re
import sys
import threading

import psycopg

with psycopg.connect(os.environ["DSN"]) as connection:
    for page in sys.argv[1:]:
        text, *arguments = page.split("|")
        text = re.sub(r"\$\d", "%s", text)
        values = [int(argument) if argument.isdigit() else argument for argument in arguments]
        rows = connection.execute(text, values).fetchall()
        assert connection.execute(text, values, prepare=True, binary=True).fetchall() == rows
        with connection.cursor("fetched") as cursor:
            cursor.itersize = 7
            assert list(cursor.execute(text, values)) == rows
        print(",".join(str(row[0]) for row in rows))
    connection.commit()

    order_id = int(os.environ["ORDER_ID"])
    with connection.pipeline():
        connection.execute("INSERT INTO orders VALUES (%s, 0, 0, now(), %s, 300, %s)", (order_id, "new", "1 Main Street"))
        connection.cursor().executemany("INSERT INTO line_items VALUES (%s, %s, 1, 1, 150)", [(order_id, 1), (order_id, 2)])
    connection.commit()

    # With autocommit off, a schema change runs inside a transaction block.
    connection.execute("CREATE TABLE scratch (id serial PRIMARY KEY, note text)")
    assert connection.execute("INSERT INTO scratch (note) VALUES (%s) RETURNING id", ["a"]).fetchone() == (1,)
    # A nested transaction is a savepoint.
    with contextlib.suppress(psycopg.errors.UniqueViolation), connection.transaction():
        connection.execute("INSERT INTO scratch VALUES (2, 'b'), (1, 'c')")
    assert connection.execute("SELECT note FROM scratch").fetchall() == [("a",)]
    connection.rollback()

    is_canceled = threading.Event()

    def cancel_repeatedly():
        while not is_canceled.wait(0.05):
            connection.cancel()

    canceler = threading.Thread(target=cancel_repeatedly)
    canceler.start()
    try:
        connection.execute("SELECT pg_sleep(600)")
    except psycopg.Error as error:
        print(error.sqlstate)
    is_canceled.set()
    canceler.join()
