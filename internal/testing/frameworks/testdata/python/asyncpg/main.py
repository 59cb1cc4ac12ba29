"""An order-history service on asyncpg."""

import asyncio
import json
import os

import asyncpg

SCHEMA = """
CREATE TABLE customers (id bigserial PRIMARY KEY, email text NOT NULL UNIQUE);
CREATE TABLE orders (
    id bigserial PRIMARY KEY,
    customer_id bigint NOT NULL REFERENCES customers ON DELETE CASCADE,
    number integer NOT NULL UNIQUE,
    details jsonb NOT NULL DEFAULT '{}'
);
"""


async def main():
    async with asyncpg.create_pool(os.environ["DATABASE_URL"]) as pool:
        await pool.execute(SCHEMA)
        customer_id = await pool.fetchval("INSERT INTO customers (email) VALUES ($1) RETURNING id", "a@example.com")
        await pool.executemany(
            "INSERT INTO orders (customer_id, number, details) VALUES ($1, $2, $3)",
            [(customer_id, number, json.dumps({"gift": number % 2 == 0})) for number in range(5)],
        )
        print(await pool.fetch("SELECT number, details FROM orders WHERE number = ANY($1) ORDER BY number", [1, 2]))


asyncio.run(main())
