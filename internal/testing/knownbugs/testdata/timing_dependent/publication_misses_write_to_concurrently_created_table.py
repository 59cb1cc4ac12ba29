"""docs/replication.md: a publication for all tables sends every write that commits after it.

A table is created and written during CREATE PUBLICATION ... FOR ALL TABLES. The writer then writes an older table, and commits.
Expected: the slot has both inserts.
Actual: it lacks one.
--control creates the table before the publication. The script depends on timing.
"""
import random

from harness import *

with Cluster() as cluster:
    owner, writer, executor = cluster.connect(0), cluster.connect(1), ThreadPoolExecutor(1)
    owner.execute(";".join(f"CREATE TABLE table_{index} (id int)" for index in range(300)))
    insert_count, attempt_count, duration_seconds, deadline = 2, 0, 0.1, time.time() + 40
    while insert_count == 2 and time.time() < deadline:
        attempt_count += 1
        owner.execute("DROP PUBLICATION IF EXISTS shop; DROP TABLE IF EXISTS visits")
        if IS_CONTROL:
            writer.execute("CREATE TABLE visits (id int)")
        owner.execute("SELECT pg_create_logical_replication_slot('main', 'pgoutput')")
        start_time = time.time()
        publication = executor.submit(lambda: (get_outcome(owner, "CREATE PUBLICATION shop FOR ALL TABLES"), time.time() - start_time))
        time.sleep(random.uniform(0, duration_seconds))
        writer.execute("CREATE TABLE IF NOT EXISTS visits (id int)")
        writer.execute("BEGIN; INSERT INTO visits VALUES (1)")
        with contextlib.suppress(TimeoutError):
            wait_until(publication.done, 0.5, "the publication")
        is_published = publication.done() and publication.result()[0] == "CREATE PUBLICATION"
        if is_published:
            duration_seconds = publication.result()[1]
            writer.execute("INSERT INTO table_0 VALUES (1)")
        writer.execute("COMMIT")
        publication.result()
        if is_published:
            messages = owner.execute("SELECT data FROM pg_logical_slot_get_binary_changes('main', NULL, NULL, 'proto_version', '1', 'publication_names', 'shop')")
            insert_count = sum(data.startswith(b"I") for data, in messages)
        owner.execute("SELECT pg_drop_replication_slot('main')")
finish(insert_count == 2, f"in attempt {attempt_count}, the slot has {insert_count} of 2 inserts")
