"""An order-history service on asyncpg."""

import asyncio
import json
import os
from datetime import UTC, datetime, timedelta
from pathlib import Path

import asyncpg

START = datetime(2024, 1, 1, tzinfo=UTC)
UPSERT_CUSTOMER = """
    INSERT INTO customers (email) VALUES ($1)
    ON CONFLICT (lower(email)) WHERE deleted_at IS NULL DO UPDATE SET country = 'DE' RETURNING id"""
INSERT_ORDER = "INSERT INTO orders VALUES (DEFAULT, $1, $2, $3, $4, $5) RETURNING id"
HISTORY = """
    SELECT o.number, o.status, o.created_at, l.lines, ARRAY(SELECT sku FROM lines WHERE order_id = o.id ORDER BY sku) AS skus
    FROM customers c JOIN orders o ON o.customer_id = c.id,
    LATERAL (
        SELECT jsonb_agg(jsonb_build_object('sku', sku, 'total', price * quantity) ORDER BY sku) AS lines
        FROM lines JOIN products USING (sku) WHERE order_id = o.id
    ) l
    WHERE lower(c.email) = lower($1) AND c.deleted_at IS NULL AND o.created_at < $2
    ORDER BY o.created_at DESC LIMIT 4"""


async def register_codecs(connection):
    await connection.set_type_codec("jsonb", encoder=json.dumps, decoder=json.loads, schema="pg_catalog")


async def load_rows(connection):
    await connection.copy_records_to_table("products", records=[(f"p{i}", 100 * i + 50, 20, ["sale", "new", "gift"][: i % 4]) for i in range(6)])
    for i in range(40):
        customer_id = await connection.fetchval(UPSERT_CUSTOMER, f"User{i % 4}@example.com")
        status, data = ["open", "shipped", "shipped"][i % 3], {"coupon": f"c{i % 9}"}
        order_id = await connection.fetchval(INSERT_ORDER, customer_id, 100 + i, status, data, START + timedelta(days=i))
        await connection.executemany("INSERT INTO lines VALUES ($1, $2, $3)", [(order_id, f"p{(i + k) % 6}", 1 + k) for k in range(i % 3)])


async def alter_schema(connection):
    await connection.execute("""
        ALTER TYPE order_status ADD VALUE 'paid' AFTER 'open';
        ALTER TABLE products ALTER price TYPE numeric(10, 2) USING price / 100.0;
        ALTER TABLE customers DROP fax, ADD notified order_status[] NOT NULL DEFAULT '{shipped}';
        ALTER TABLE orders RENAME data TO details""")


async def reflect(connection):
    print(*await connection.fetch("""
        SELECT table_name, column_name, data_type, udt_name, is_nullable, column_default, character_maximum_length
        FROM information_schema.columns WHERE table_schema = 'public' ORDER BY table_name, ordinal_position"""), sep="\n")
    statement = await connection.prepare("SELECT country, notified FROM customers WHERE $1 = ANY(notified)")
    print([(item.name, item.kind, item.schema) for item in (*statement.get_parameters(), *(column.type for column in statement.get_attributes()))])


async def read_pages(connection):
    before = datetime.max.replace(tzinfo=UTC)
    while orders := await connection.fetch(HISTORY, "USER1@example.com", before):
        print(*orders, sep="\n")
        before = orders[-1]["created_at"]
    print(await connection.fetch("SELECT number FROM orders WHERE details ->> 'coupon' = $1 ORDER BY number", "c2"))
    print(await connection.fetch("SELECT * FROM products WHERE tags && $1 ORDER BY sku", ["new", "gift"]))
    print(await connection.fetch("SELECT email, country, notified FROM customers ORDER BY lower(email) LIMIT 2"))
    print([row[0] async for row in connection.cursor("SELECT number FROM orders WHERE status = $1 ORDER BY created_at", "open", prefetch=4)])


async def check_out(pool, number):
    try:
        async with pool.acquire() as connection, connection.transaction():
            customer_id = await connection.fetchval(UPSERT_CUSTOMER, f"user{number % 6}@example.com")
            order_id = await connection.fetchval(INSERT_ORDER, customer_id, number, "paid", {}, START)
            await connection.execute("INSERT INTO lines VALUES ($1, 'p0', 1)", order_id)
            await connection.execute("UPDATE products SET stock = stock - 1 WHERE sku = 'p0'")
        return True
    except asyncpg.CheckViolationError:
        return False


async def main():
    async with asyncpg.create_pool(os.environ["DATABASE_URL"], init=register_codecs) as pool:
        await pool.execute(Path("schema.sql").read_text())
        for step in load_rows, alter_schema, reflect, read_pages:
            async with pool.acquire() as connection, connection.transaction():
                await step(connection)
        print(sum(await asyncio.gather(*(check_out(pool, number) for number in range(1000, 1030)))))
        print(await pool.fetch("SELECT status, count(*) FROM orders WHERE status = ANY($1) GROUP BY 1 ORDER BY 1", ["shipped", "paid"]))


asyncio.run(main())
