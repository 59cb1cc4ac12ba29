"""A store stays within --memory-limit, also under a COPY of any size.

ADD COLUMN has widened 24 rows to 7.9 MB each. Their dump is restored into stores of 256 MiB.
Expected: no store's peak resident size exceeds the limit by more than a tenth.
Actual: it is 330 to 440 MiB. --control restores the same bytes as rows of 1 MB.
"""
from harness import *

LIMIT_MIB = 256
column_count, row_count = (1, 192) if IS_CONTROL else (8, 24)


def get_peak_mib(process):
    return int(Path(f"/proc/{process['pid']}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


with Cluster(gateway_count=1) as source, Cluster(gateway_count=1, flags=[f"--store-flag=--memory-limit={LIMIT_MIB}MiB"]) as target:
    connection = source.connect()
    connection.execute(f"CREATE TABLE documents (id int PRIMARY KEY); INSERT INTO documents SELECT generate_series(1, {row_count})")
    for index in range(column_count):
        connection.execute(f"ALTER TABLE documents ADD part_{index} text DEFAULT repeat(md5('{index}'), 31000)")
    dump_path = source.directory / "dump.sql"
    source.run_ordex("dump", "--dsn", source.dsns[0], "--file", dump_path, check=True)
    target.run_ordex("restore", "--dsn", target.dsns[0], "--file", dump_path, check=True)
    time.sleep(2)
    peak_mib = max(get_peak_mib(target.processes[name]) for name in target.get_names("store"))
finish(peak_mib <= LIMIT_MIB * 1.1, f"the peak of a store was {peak_mib} MiB, with a limit of {LIMIT_MIB} MiB")
