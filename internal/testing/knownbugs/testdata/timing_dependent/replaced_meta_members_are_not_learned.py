"""A meta member can be replaced at another address, and running stores and gateways "learn the address from the other members".

The five members move to new addresses one at a time (steps 1 to 3 of docs/operations.md), the leader last. Meta keeps a
quorum throughout, and step 4 follows.
Expected: stores and gateways keep serving without a restart.
Actual: they learn only the address of a leader, and only when they look for one. Once the last old member stops they know no
live member: every store is silent and every query gives 58000, until each process is restarted with the new --meta.
--control keeps one of the old members.
"""
from harness import *


def find_free_address():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return "127.0.0.1:%d" % probe.getsockname()[1]


def set_flag(name, flag, value):
    command = cluster.processes[name]["command"]
    command[command.index(flag) + 1] = value


def get_status():
    result = cluster.run_ordex("admin", "status", "--json", "--meta", ",".join(addresses))
    return json.loads(result.stdout) if result.returncode == 0 else {"meta_members": [], "stores": []}


def get_roles():
    return {member["address"]: member["state"] for member in get_status()["meta_members"]}


def wait_for_members():
    def has_all_members():
        roles = get_roles()
        return set(roles) == set(addresses) and set(roles.values()) <= {"leader", "follower"}
    wait_until(has_all_members, 60, "five healthy meta members")


with Cluster(flags=["--gateway-flag=--unavailable-timeout=10s"]) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    addresses = list(cluster.meta_addresses)
    wait_for_members()
    roles = get_roles()
    order = sorted(range(5), key=lambda index: roles[addresses[index]] == "leader")
    for index in order[1:] if IS_CONTROL else order:
        name = f"meta-{index + 1}"
        assert get_outcome(connection, "INSERT INTO orders VALUES (%s)", [index]) == "INSERT 0 1"
        cluster.kill(name)
        shutil.rmtree(cluster.processes[name]["data_dir"])
        addresses[index] = find_free_address()
        set_flag(name, "--listen", addresses[index])
        set_flag(name, "--meta", ",".join(addresses))
        cluster.restart(name)
        wait_for_members()
        time.sleep(3)
    for name in cluster.get_names("meta"):
        set_flag(name, "--meta", ",".join(addresses))
        cluster.restart(name)
        wait_for_members()
        time.sleep(1)
    outcome = get_outcome(connection, "INSERT INTO orders VALUES (100)")
    states = [store["state"] for store in get_status()["stores"]]
finish(outcome == "INSERT 0 1", f"with five healthy meta members, INSERT gave {outcome}, and the stores are {states}")
