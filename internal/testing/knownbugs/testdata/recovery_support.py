"""Lost disks and `ordex admin recover` for a Cluster."""
from harness import *


class RecoveryCluster(Cluster):
    def __init__(self, store_count=3, flags=(), binary=None):
        super().__init__(store_count, 1, ["--store-flag=--memory-limit=512MiB", "--gateway-flag=--memory-limit=512MiB", *flags], binary)

    def start(self):
        (self.directory / "runtime").mkdir()
        if self.binary == os.environ["ORDEX"]:
            self.flags.append(f"--meta-flag=--runtime-dir={self.directory / 'runtime'}")
        super().start()

    def kill_together(self, names):
        """Pauses all processes first, so that none reacts to the exit of another."""
        for name in filter(self.is_running, names):
            self.send_signal(name, signal.SIGSTOP)
        for name in names:
            self.kill(name)

    def remove_disks(self, names):
        self.kill_together(names)
        for name in names:
            shutil.rmtree(self.processes[name]["data_dir"])

    def restart_all(self, names):
        for name in names:
            self.restart(name)

    def add_store(self, name, zone):
        with socket.create_server(("127.0.0.1", 0)) as probe:
            address = "127.0.0.1:%d" % probe.getsockname()[1]
        command = [self.binary, "store", "--meta", ",".join(self.meta_addresses), "--listen", address, "--zone", zone,
                   "--data-dir", self.data / name, "--memory-limit=512MiB", "--gomaxprocs=2"]
        log_path = self.data / f"{name}.log"
        self.processes[name] = {"role": "store", "address": address, "command": command, "log_path": log_path, "pid": self.spawn(command, log_path).pid}
        wait_until(lambda: address in self.run_admin("status").stdout, 30, f"the registration of {name}")

    def run_admin(self, *arguments, **options):
        return self.run_ordex("admin", *arguments, "--meta", ",".join(self.meta_addresses), timeout=120, **options)

    def wait_for_meta_members(self, min_count):
        def has_members():
            with contextlib.suppress(subprocess.CalledProcessError):
                return sum(member["state"] in ("leader", "follower") for member in self.get_status()["meta_members"]) >= min_count
        wait_until(has_members, 30, f"{min_count} meta members")

    def stop_first_meta_member(self):
        """Kills meta-1 once it has all commits so far."""
        self.wait_for_meta_members(5)
        self.run_admin("erase", check=True)  # It returns only once every member has saved the state.
        self.kill("meta-1")

    def recover(self):
        """Runs `admin recover --confirm` once there is something to recover, and returns its exit status."""
        wait_until(lambda: "would continue" in self.run_admin("recover").stdout, 60, "the report of admin recover")
        result = self.run_admin("recover", "--confirm")
        print(f"admin recover --confirm exited with {result.returncode}:\n{result.stdout}{result.stderr[-500:]}")
        return result.returncode

    def try_recovery(self, *flags):
        """Returns whether `admin recover --confirm` has finished within 20 s."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            return self.run_ordex("admin", "recover", "--confirm", *flags, "--meta", ",".join(self.meta_addresses), timeout=20).returncode == 0

    def execute(self, sql):
        """Repeats sql until it succeeds, and returns its outcome. sql must be idempotent."""
        deadline = time.time() + 40
        while True:
            outcome = "ERROR connection refused"
            with contextlib.suppress(psycopg.OperationalError), self.connect(connect_timeout=5) as connection:
                outcome = get_outcome(connection, sql)
            if not str(outcome).startswith("ERROR"):
                return outcome
            if time.time() > deadline:
                raise TimeoutError(f"{sql}: {outcome}")
            time.sleep(0.2)
