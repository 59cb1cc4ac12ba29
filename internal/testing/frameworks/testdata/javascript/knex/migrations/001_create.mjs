export async function up(knex) {
  await knex.schema.createTable("customers", (table) => {
    table.increments();
    table.string("email").notNullable().unique();
    table.string("fax");
  });
  await knex.schema.createTable("products", (table) => {
    table.increments();
    table.string("title", 80).notNullable().comment("As shown in the shop");
    table.integer("stock").notNullable().checkBetween([0, 1000]);
  });
  await knex.schema.createTable("orders", (table) => {
    table.bigIncrements();
    table.integer("customer_id").notNullable().references("customers.id").onDelete("CASCADE");
    table.integer("number").notNullable();
    table.enu("status", ["new", "paid"], { useNative: true, enumName: "order_status" }).defaultTo("new");
    table.jsonb("details").defaultTo("{}");
    table.timestamps(true, true);
  });
  await knex.schema.createTable("line_items", (table) => {
    table.bigInteger("order_id").notNullable().references("orders.id").onDelete("CASCADE");
    table.integer("product_id").notNullable();
    table.decimal("price", 8, 2).notNullable();
  });
}

export async function down(knex) {
  await knex.schema.dropTable("line_items").dropTable("orders").dropTable("products").dropTable("customers");
  await knex.raw("DROP TYPE order_status");
}
