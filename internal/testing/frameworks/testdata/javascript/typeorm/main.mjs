// An order-history service on TypeORM.
import { DataSource, EntitySchema, TableIndex } from "typeorm";

const print = (value) => console.log(JSON.stringify(value));
const id = { type: "int", primary: true, generated: true };

function defineEntities(isFirstVersion) {
  return [
    { name: "customer", columns: { id: { type: "uuid", primary: true, generated: "uuid" }, email: { type: "text", unique: true } } },
    {
      name: "product",
      columns: { id, [isFirstVersion ? "title" : "name"]: { type: "varchar", length: 80, comment: "As shown in the shop" }, stock: { type: "int" } },
      checks: [{ expression: "stock >= 0" }],
    },
    {
      name: "order",
      columns: {
        id,
        number: { type: "int" },
        status: { type: "enum", enum: isFirstVersion ? ["new", "paid"] : ["new", "paid", "sent"], default: "new" },
        createdAt: { type: "timestamptz", createDate: true },
        ...(isFirstVersion ? { fax: { type: "text", nullable: true } } : { details: { type: "jsonb", default: {} } }),
      },
      relations: {
        customer: { type: "many-to-one", target: "customer", onDelete: "CASCADE" },
        items: { type: "one-to-many", target: "line_item", inverseSide: "order", cascade: true },
      },
      indices: isFirstVersion ? [] : [{ name: "orders_by_customer", columns: ["customer", "number"] }],
    },
    {
      name: "line_item",
      columns: { id, price: { type: "numeric", precision: 8, scale: 2 } },
      relations: { order: { type: "many-to-one", target: "order", inverseSide: "items" }, product: { type: "many-to-one", target: "product" } },
      indices: [{ columns: ["order"] }],
    },
  ].map((definition) => new EntitySchema(definition));
}

class RenameTitle1700000000000 {
  async up(runner) {
    await runner.renameColumn("product", "title", "name");
    await runner.createIndex("order", new TableIndex({ name: "orders_by_customer", columnNames: ["customerId", "number"] }));
  }
}

function connect(isFirstVersion) {
  return new DataSource({ type: "postgres", url: process.env.DATABASE_URL, entities: defineEntities(isFirstVersion), migrations: [RenameTitle1700000000000] }).initialize();
}

function saveOrder(manager, customer, number, products) {
  return manager.save("order", { customer, number, status: "paid", items: products.map((product) => ({ product, price: number / 4 })) });
}

function checkOut(source, customer, number, productId) {
  return source.transaction(async (manager) => {
    const product = await manager.findOne("product", { where: { id: productId }, lock: { mode: "pessimistic_write" } });
    if (product.stock === 0) return false;
    await manager.decrement("product", { id: productId }, "stock", 1);
    await saveOrder(manager, customer, number, [product]);
    return true;
  });
}

const first = await connect(true);
await first.synchronize();
const customers = await first.manager.save("customer", [{ email: "a@example.com" }, { email: "b@example.com" }]);
const products = await first.manager.save("product", [{ title: "Kettle", stock: 5 }, { title: "Mug", stock: 9 }]);
for (let number = 0; number < 20; number++) {
  await saveOrder(first.manager, customers[number % 2], number, products);
}
await first.destroy();

const source = await connect(false);
print((await source.runMigrations()).map(({ name }) => name));
const listPendingChanges = async () => (await source.driver.createSchemaBuilder().log()).upQueries.map(({ query }) => query);
print(await listPendingChanges());
await source.synchronize();
print(await listPendingChanges());

for (let skip = 0; skip < 10; skip += 4) {
  const [page, count] = await source.manager.findAndCount("order", {
    where: { customer: { id: customers[0].id } },
    relations: { customer: true, items: { product: true } },
    order: { number: "DESC" },
    skip,
    take: 4,
  });
  const describeItems = (items) => items.map(({ product, price }) => [product.name, price]).sort();
  print([count, page.map((order) => [order.number, order.status, order.details, order.customer.email, describeItems(order.items)])]);
}

const outcomes = await Promise.all(Array.from({ length: 8 }, (_, index) => checkOut(source, customers[1], 100 + index, products[0].id)));
print([outcomes.sort(), await source.manager.sum("product", "stock"), await source.manager.count("order")]);
await source.dropDatabase();
print((await listPendingChanges()).length);
await source.destroy();
