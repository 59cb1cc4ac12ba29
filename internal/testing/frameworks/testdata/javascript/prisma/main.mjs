// An order-history service on the Prisma client.
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { PrismaPg } from "@prisma/adapter-pg";

// Generating a client does not run the schema engine. These variables keep the CLI from downloading it and from sending telemetry.
const offline = { PRISMA_SCHEMA_ENGINE_BINARY: "/bin/false", CHECKPOINT_DISABLE: "1", HOME: process.cwd() };
execFileSync(process.execPath, ["node_modules/prisma/build/index.js", "generate", "--no-hints"], { env: { ...process.env, ...offline } });
const { PrismaClient } = await import("./generated/index.js");
const prisma = new PrismaClient({ adapter: new PrismaPg({ connectionString: process.env.DATABASE_URL }) });
const print = (value) => console.log(JSON.stringify(value));

function createOrder(client, customerId, number, productIds) {
  const items = { create: productIds.map((productId) => ({ productId, price: number / 4 })) };
  return client.order.create({ data: { customerId, number, status: number % 3 ? "PAID" : "NEW", details: { gift: number % 4 === 0 }, items } });
}

function checkOut(customerId, number, productId) {
  const timeoutMilliseconds = 60_000;
  return prisma.$transaction(
    async (transaction) => {
      const { count } = await transaction.product.updateMany({ where: { id: productId, stock: { gt: 0 } }, data: { stock: { decrement: 1 } } });
      if (count > 0) await createOrder(transaction, customerId, number, [productId]);
      return count > 0;
    },
    { maxWait: timeoutMilliseconds, timeout: timeoutMilliseconds },
  );
}

await prisma.$executeRawUnsafe(readFileSync("migration.sql", "utf8"));
const customers = [];
for (const email of ["a@example.com", "b@example.com", "a@example.com"]) {
  customers.push(await prisma.customer.upsert({ where: { email }, create: { email }, update: { email } }));
}
const products = await prisma.product.createManyAndReturn({ data: [{ name: "Kettle", stock: 5, tags: ["steel"] }, { name: "Mug", stock: 9 }] });
for (let number = 0; number < 20; number++) {
  await createOrder(prisma, customers[number % 2].id, number, products.map(({ id }) => id));
}

for (const relationLoadStrategy of ["query", "join"]) {
  for (let cursor; ; ) {
    const page = await prisma.order.findMany({
      relationLoadStrategy,
      where: { customerId: customers[0].id },
      orderBy: { number: "desc" },
      take: 4,
      ...(cursor && { cursor, skip: 1 }),
      select: {
        number: true,
        status: true,
        details: true,
        customer: { select: { email: true } },
        items: { orderBy: { productId: "asc" }, select: { price: true, product: { select: { name: true, tags: true } } } },
      },
    });
    if (page.length === 0) break;
    print(page);
    cursor = { number: page.at(-1).number };
  }
}
print(await prisma.order.count({ where: { status: "PAID", details: { path: ["gift"], equals: true }, items: { some: { product: { tags: { has: "steel" } } } } } }));
print(await prisma.order.groupBy({ by: "status", _max: { number: true }, orderBy: { status: "asc" } }));

const outcomes = await Promise.all(Array.from({ length: 8 }, (_, index) => checkOut(customers[1].id, 100 + index, products[0].id)));
print([outcomes.sort(), await prisma.customer.findMany({ orderBy: { email: "asc" }, select: { email: true, _count: true } })]);
await prisma.$disconnect();
