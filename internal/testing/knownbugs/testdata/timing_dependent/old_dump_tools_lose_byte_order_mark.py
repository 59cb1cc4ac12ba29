"""A restore gives the dumped values, also with the tools of d01c3c0 and upgraded gateways.

Each value of the first column starts with U+FEFF. ORDEX_OLD is the binary of d01c3c0.
Expected: dump and restore keep every value. Actual: both succeed, and the first row of each later batch has lost that character.
--control starts the values with U+00E9.
"""
from harness import *

CODE_POINT, ROW_COUNT = 0xE9 if IS_CONTROL else 0xFEFF, 12000
with Cluster(gateway_count=1, flags=["--store-flag=--memory-limit=1GiB"]) as cluster:
    connection, dump_path = cluster.connect(), cluster.directory / "dump.sql"
    connection.execute(f"""CREATE TABLE files (name text PRIMARY KEY, body text);
        INSERT INTO files SELECT chr({CODE_POINT}) || id, repeat('x', 1000) FROM generate_series(1, {ROW_COUNT}) id""")

    def run_old_tool(command):
        subprocess.run([os.environ["ORDEX_OLD"], command, "--dsn", cluster.dsns[0], "--file", dump_path], check=True, capture_output=True)
    run_old_tool("dump")
    connection.execute("DROP TABLE files")
    run_old_tool("restore")
    [(intact_count,)] = get_outcome(connection, f"SELECT count(*) FROM files WHERE ascii(name) = {CODE_POINT}")
finish(intact_count == ROW_COUNT, f"{intact_count} of {ROW_COUNT} values are intact")
