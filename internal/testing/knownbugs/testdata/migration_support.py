"""The commands of `ordex migrate`, from a Postgres to a Cluster."""
from harness import *


def start_migration(cluster, source, schema_sql):
    """Runs schema_sql in the source, and returns the process of `migrate start` once its copy is complete."""
    source.connect().execute(schema_sql)
    log_path = cluster.directory / "migrate-start.log"
    process = cluster.spawn([cluster.binary, "migrate", "start", "--skip-unsupported", "--source", source.dsns[0], "--dsn", cluster.dsns[0]], log_path)
    wait_until(lambda: "The copy is complete" in log_path.read_text() or process.poll() is not None, 180, "the copy")
    assert process.poll() is None, log_path.read_text()
    return process


def run_migrate(cluster, source, *arguments, must_succeed=True):
    """Returns the exit status of a command of `ordex migrate`."""
    result = cluster.run_ordex("migrate", *arguments, "--source", source.dsns[0], "--dsn", cluster.dsns[0], timeout=180)
    print(f"migrate {arguments[0]} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    assert result.returncode == 0 or not must_succeed
    return result.returncode
