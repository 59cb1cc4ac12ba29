// An order-history service on Knex.
import createKnex from "knex";

const knex = createKnex({ client: "pg", connection: process.env.DATABASE_URL, migrations: { loadExtensions: [".mjs"] } });
const print = (value) => console.log(JSON.stringify(value));

async function insertOrder(database, customerId, number, productIds) {
  const order = { customer_id: customerId, number, status: number % 3 ? "paid" : "new", details: { gift: number % 4 === 0 } };
  const [{ id }] = await database("orders").insert(order, "id");
  await database("line_items").insert(productIds.map((productId) => ({ order_id: id, product_id: productId, price: number / 4 })));
}

function checkOut(customerId, number, productId) {
  return knex.transaction(async (transaction) => {
    const { stock } = await transaction("products").where("id", productId).forUpdate().first();
    if (stock === 0) return false;
    await transaction("products").where("id", productId).decrement("stock");
    await insertOrder(transaction, customerId, number, [productId]);
    return true;
  });
}

print(await knex.migrate.up());
const customers = await knex("customers").insert([{ email: "a@example.com" }, { email: "b@example.com" }], "id");
const products = await knex("products").insert([{ title: "Kettle", stock: 5 }, { title: "Mug", stock: 9 }], "id");
for (let number = 0; number < 20; number++) {
  await insertOrder(knex, customers[number % 2].id, number, products.map(({ id }) => id));
}
print(await knex.migrate.latest());
print(Object.entries(await knex("orders").columnInfo()).sort());
print([await knex.schema.hasTable("paid_orders"), await knex.schema.hasColumn("customers", "fax")]);

for (let before = 100; ; ) {
  const page = await knex("paid_orders").where("customer_id", customers[0].id).where("number", "<", before).orderBy("number", "desc").limit(4);
  if (page.length === 0) break;
  print(page.map(({ number, status, details }) => [number, status, details]));
  const items = knex("line_items").join("products", "products.id", "product_id").whereIn("order_id", page.map(({ id }) => id));
  print(await items.orderBy(["price", "name"]).select("name", "price"));
  before = page.at(-1).number;
}

const outcomes = await Promise.all(Array.from({ length: 8 }, (_, index) => checkOut(customers[1].id, 100 + index, products[0].id)));
print([outcomes.sort(), await knex("products").orderBy("name").pluck("stock"), await knex("orders").count()]);
print(await knex.migrate.rollback({}, true));
await knex.destroy();
