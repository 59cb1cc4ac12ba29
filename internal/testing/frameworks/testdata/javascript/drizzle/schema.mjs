import { eq, relations, sql } from "drizzle-orm";
import { bigint, check, index, integer, jsonb, numeric, pgEnum, pgTable, pgView, primaryKey, serial, text, timestamp, varchar } from "drizzle-orm/pg-core";

// The first migration is generated from an earlier version of this file.
const isFirstVersion = process.env.SCHEMA_VERSION === "1";

export const orderStatus = pgEnum("order_status", isFirstVersion ? ["new", "paid"] : ["new", "paid", "sent"]);

export const customers = pgTable("customers", {
  id: serial().primaryKey(),
  email: text().notNull().unique(),
  ...(isFirstVersion && { fax: text() }),
});

export const products = pgTable(
  "products",
  { id: serial().primaryKey(), name: varchar({ length: 80 }).notNull(), stock: integer().notNull(), tags: text().array() },
  (table) => [check("stock_not_negative", sql`${table.stock} >= 0`)],
);

export const orders = pgTable(
  "orders",
  {
    id: integer().primaryKey().generatedAlwaysAsIdentity(),
    customerId: integer("customer_id").notNull().references(() => customers.id, { onDelete: "cascade" }),
    number: (isFirstVersion ? integer() : bigint({ mode: "number" })).notNull(),
    status: orderStatus().notNull().default("new"),
    createdAt: timestamp("created_at", { withTimezone: true }).notNull().defaultNow(),
    ...(!isFirstVersion && { details: jsonb().notNull().default({}) }),
  },
  (table) => (isFirstVersion ? [] : [index("orders_by_customer").on(table.customerId, table.number)]),
);

export const lineItems = pgTable(
  "line_items",
  {
    orderId: integer("order_id").notNull().references(() => orders.id, { onDelete: "cascade" }),
    productId: integer("product_id").notNull().references(() => products.id),
    price: numeric({ precision: 8, scale: 2 }).notNull(),
  },
  (table) => [primaryKey({ columns: [table.orderId, table.productId] })],
);

export const soldOut = pgView("sold_out").as((query) => query.select({ name: products.name }).from(products).where(eq(products.stock, 0)));

export const orderRelations = relations(orders, ({ one, many }) => ({
  customer: one(customers, { fields: [orders.customerId], references: [customers.id] }),
  items: many(lineItems),
}));

export const lineItemRelations = relations(lineItems, ({ one }) => ({
  order: one(orders, { fields: [lineItems.orderId], references: [orders.id] }),
  product: one(products, { fields: [lineItems.productId], references: [products.id] }),
}));
