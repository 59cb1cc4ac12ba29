class AlterShop < ActiveRecord::Migration[6.1]
  def change
    rename_table :purchases, :orders
    rename_column :customers, :name, :full_name
    remove_column :customers, :fax, :string
    change_column_null :products, :price, false, 0
    reversible { |direction| direction.up { change_column :products, :price, :decimal, precision: 10, scale: 2 } }
    change_table :orders, bulk: true do |t|
      t.jsonb :details, null: false, default: {}
      t.boolean :is_gift, null: false, default: false
      t.uuid :token
    end
    reversible { |direction| direction.up { add_index :customers, "lower(email)", unique: true, name: "customer_email" } }
    add_index :orders, %i[customer_id created_at], order: { created_at: :desc }
    add_index :orders, :created_at, where: "status = 'pending'", name: "pending_orders"
  end
end
