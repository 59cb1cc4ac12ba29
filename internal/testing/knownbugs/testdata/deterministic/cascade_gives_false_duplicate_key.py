"""Two cascades of one UPDATE give 23505 in a child's composite unique key, where PostgreSQL succeeds.

Each foreign key's action runs for all keys at once. The first moves (2, 1) onto (1, 1) before the second has moved that row away.
PostgreSQL goes key by key. With --control the new keys are unused. With --postgres the script runs on PostgreSQL.
"""
import sys

from harness import IS_CONTROL, Cluster, Postgres, finish, get_outcome

with (Postgres if "--postgres" in sys.argv else Cluster)() as server:
    client = server.connect(0)
    client.execute("CREATE TABLE tenants (id int PRIMARY KEY); INSERT INTO tenants VALUES (1), (2)")
    for table in ("users", "teams"):
        client.execute(f"CREATE TABLE {table} (tenant_id int REFERENCES tenants ON UPDATE CASCADE, id int, PRIMARY KEY (tenant_id, id))")
        client.execute(f"INSERT INTO {table} VALUES (1, 1), (2, 1)")
    client.execute("""CREATE TABLE tasks (tenant_id int, user_id int, team_id int, number int, UNIQUE (tenant_id, number),
        FOREIGN KEY (tenant_id, user_id) REFERENCES users ON UPDATE CASCADE, FOREIGN KEY (tenant_id, team_id) REFERENCES teams ON UPDATE CASCADE);
        INSERT INTO tasks VALUES (1, NULL, 1, 1), (2, 1, NULL, 1)""")
    outcome = get_outcome(client, f"UPDATE tenants SET id = id - {10 if IS_CONTROL else 1}")
finish(outcome == "UPDATE 2", f"the UPDATE gave {outcome}")
