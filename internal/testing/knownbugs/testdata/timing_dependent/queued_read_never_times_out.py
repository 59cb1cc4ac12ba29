"""A read that no replica answers fails with 58000 after --unavailable-timeout (docs/settings.md).

strace blocks the disk reads of all three stores, whose caches are empty. Another session keeps reading a row that is in memory.
--hedge-delay=1m keeps both sessions at one store, which therefore never becomes silent.
Expected: with --unavailable-timeout=2s, a SELECT of one row fails with 58000 or 53000 within 15 s.
Actual: it waits until the statement_timeout of 15 s cancels it, and without one for as long as the disks block.
--control pauses the stores instead, so that they answer nothing.
"""
from harness import *

FLAGS = ["--meta-flag=--gc-delay=500ms", "--store-flag=--memory-limit=256MiB", "--gateway-flag=--unavailable-timeout=2s",
         "--gateway-flag=--disable-hot-cache", "--gateway-flag=--hedge-delay=1m"]


def block_reads(cluster, name):
    """Refuses io_submit, so that the process falls back to pread64, and delays that call."""
    pid = cluster.processes[name]["pid"]
    cluster.spawn(["strace", "-f", "-qq", "-o", cluster.directory / f"{name}.trace", "-p", pid, "-e", "trace=io_submit,pread64",
                   "-e", "inject=io_submit:error=EINVAL", "-e", "inject=pread64:delay_enter=600s"])
    # stop() must end strace first, since it cannot reap a store that is traced.
    cluster.children.insert(0, cluster.children.pop())
    wait_until(lambda: "TracerPid:\t0\n" not in Path(f"/proc/{pid}/status").read_text(), 10, f"strace to attach to {name}")


def read_recent_row(connection):
    while not connection.closed:
        get_outcome(connection, "SELECT id FROM carts WHERE id = 1")
        time.sleep(0.01)


with Cluster(gateway_count=1, flags=FLAGS) as cluster:
    connection, stores = cluster.connect(), cluster.get_names("store")
    connection.execute("CREATE TABLE orders (id int PRIMARY KEY, token text)")
    connection.execute("INSERT INTO orders SELECT i, md5(i::text) FROM generate_series(1, 20000) i")
    cluster.run_admin("erase", check=True)  # Settles the rows into segment files.
    for name in stores:
        cluster.restart(name)  # Empties the caches.
    cluster.wait_until_healthy()
    wait_until(lambda: get_outcome(connection, "SELECT id FROM orders WHERE id = 1") == [(1,)], 20, "a successful read")
    connection.execute("CREATE TABLE carts (id int PRIMARY KEY); INSERT INTO carts VALUES (1)")
    threading.Thread(target=read_recent_row, args=(cluster.connect(),), daemon=True).start()
    for name in stores:
        if IS_CONTROL:
            cluster.send_signal(name, signal.SIGSTOP)
        else:
            block_reads(cluster, name)
    time.sleep(1)
    connection.execute("SET statement_timeout = '15s'")
    start_time = time.time()
    outcome = get_outcome(connection, "SELECT token FROM orders WHERE id = 15000")
    elapsed_seconds = time.time() - start_time
assert not isinstance(outcome, list), "the SELECT did not read from a disk"
finish(outcome in ("ERROR 58000", "ERROR 53000"), f"the SELECT gave {outcome} after {elapsed_seconds:.1f} s, with --unavailable-timeout=2s")
