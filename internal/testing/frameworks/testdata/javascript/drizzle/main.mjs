// An order-history service on Drizzle.
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { and, desc, eq, lt, sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/node-postgres";
import { migrate } from "drizzle-orm/node-postgres/migrator";
import * as schema from "./schema.mjs";

const { customers, lineItems, orders, products, soldOut } = schema;
const database = drizzle(process.env.DATABASE_URL, { schema });
const print = (value) => console.log(JSON.stringify(value));

function runKit(commandArguments, environment) {
  execFileSync(process.execPath, ["node_modules/drizzle-kit/bin.cjs", ...commandArguments, "--dialect=postgresql"], { env: { ...process.env, ...environment } });
}

async function migrateTo(version) {
  runKit(["generate", "--schema=schema.mjs", "--out=migrations"], { SCHEMA_VERSION: version });
  await migrate(database, { migrationsFolder: "migrations" });
}

function printReflectedSchema() {
  runKit(["pull", `--url=${process.env.DATABASE_URL}`, "--out=reflected"]);
  const { tables, enums, views } = JSON.parse(readFileSync("reflected/meta/0000_snapshot.json"));
  // The text of a view or a CHECK constraint depends on the server.
  for (const [, { checkConstraints, foreignKeys, ...table }] of Object.entries(tables).sort()) {
    // These two follow the order of rows that drizzle-kit reads without ORDER BY.
    Object.values(table.compositePrimaryKeys).forEach(({ columns }) => columns.sort());
    Object.values(table.indexes).forEach(({ columns }) => columns.forEach((column) => delete column.opclass));
    print([table, Object.entries(foreignKeys).sort(), Object.keys(checkConstraints)]);
  }
  print([enums, Object.values(views).map(({ name, columns }) => [name, columns])]);
}

async function insertOrder(transaction, customerId, number, productIds) {
  const [{ id }] = await transaction.insert(orders).values({ customerId, number, status: "paid", details: { gift: number % 4 === 0 } }).returning();
  await transaction.insert(lineItems).values(productIds.map((productId) => ({ orderId: id, productId, price: String(number / 4) })));
}

function checkOut(customerId, number, productId) {
  return database.transaction(async (transaction) => {
    const [{ stock }] = await transaction.select().from(products).where(eq(products.id, productId)).for("update");
    if (stock === 0) return false;
    await transaction.update(products).set({ stock: sql`${products.stock} - 1` }).where(eq(products.id, productId));
    await insertOrder(transaction, customerId, number, [productId]);
    return true;
  });
}

await migrateTo("1");
const buyers = await database.insert(customers).values([{ email: "a@example.com" }, { email: "b@example.com" }]).returning();
const stocked = await database.insert(products).values([{ name: "Kettle", stock: 5, tags: ["steel"] }, { name: "Mug", stock: 9 }]).returning();
await migrateTo("2");
printReflectedSchema();
for (let number = 0; number < 20; number++) {
  await insertOrder(database, buyers[number % 2].id, number, stocked.map(({ id }) => id));
}

for (let before = 100; ; ) {
  const page = await database.query.orders.findMany({
    columns: { number: true, status: true, details: true },
    where: and(eq(orders.customerId, buyers[0].id), lt(orders.number, before)),
    orderBy: desc(orders.number),
    limit: 4,
    with: {
      customer: { columns: { email: true } },
      items: { columns: { price: true }, orderBy: lineItems.productId, with: { product: { columns: { name: true, tags: true } } } },
    },
  });
  if (page.length === 0) break;
  print(page);
  before = page.at(-1).number;
}

const outcomes = await Promise.all(Array.from({ length: 8 }, (_, index) => checkOut(buyers[1].id, 100 + index, stocked[0].id)));
print([outcomes.sort(), await database.select().from(soldOut), await database.$count(orders)]);
await database.$client.end();
