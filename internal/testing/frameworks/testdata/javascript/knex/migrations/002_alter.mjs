export async function up(knex) {
  await knex.schema.alterTable("customers", (table) => table.dropColumn("fax"));
  await knex.schema.alterTable("products", (table) => table.renameColumn("title", "name"));
  await knex.schema.alterTable("orders", (table) => {
    table.bigInteger("number").notNullable().alter();
    table.index(["customer_id", "number"]);
  });
  await knex.schema.alterTable("line_items", (table) => {
    table.primary(["order_id", "product_id"]);
    table.foreign("product_id").references("products.id");
  });
  await knex.schema.createView("paid_orders", (view) => view.as(knex("orders").where("status", "paid")));
}

export async function down(knex) {
  await knex.schema.dropView("paid_orders");
  await knex.schema.alterTable("line_items", (table) => table.dropPrimary().dropForeign("product_id"));
}
