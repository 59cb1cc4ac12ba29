// Runs the client contract of clients_test.go with node-postgres.
const assert = require("node:assert");
const { Client } = require("pg");
const Cursor = require("pg-cursor");

async function connect() {
  const client = new Client({ connectionString: process.env.DSN });
  await client.connect();
  return client;
}

async function readPage(client, page, pageIndex) {
  const [text, ...values] = page.split("|");
  const { rows } = await client.query(text, values);
  assert.deepStrictEqual((await client.query({ name: `page${pageIndex}`, text, values })).rows, rows);
  const cursor = client.query(new Cursor(text, values));
  const fetched = [];
  for (let batch; (batch = await cursor.read(7)).length > 0; ) fetched.push(...batch);
  await cursor.close();
  assert.deepStrictEqual(fetched, rows);
  return rows.map((row) => row.id).join(",");
}

async function main() {
  const [client, operator] = [await connect(), await connect()];
  for (const [pageIndex, page] of process.argv.slice(2).entries()) console.log(await readPage(client, page, pageIndex));

  const orderId = process.env.ORDER_ID;
  await client.query("BEGIN");
  await client.query("INSERT INTO orders VALUES ($1, 0, 0, $2, 'new', 300, $3)", [orderId, new Date(), "1 Main Street"]);
  await client.query("INSERT INTO line_items SELECT $1, n, 1, 1, 150 FROM unnest($2::int[]) n", [orderId, [1, 2]]);
  await client.query("COMMIT");

  const canceler = setInterval(() => operator.query("SELECT pg_cancel_backend($1)", [client.processID]).catch(() => {}), 50);
  await client.query("SELECT pg_sleep(600)").catch((error) => console.log(error.code));
  clearInterval(canceler);
  await Promise.all([client.end(), operator.end()]);
}

main();
