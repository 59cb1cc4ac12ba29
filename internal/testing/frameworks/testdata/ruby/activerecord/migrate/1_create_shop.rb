class CreateShop < ActiveRecord::Migration[6.1]
  def change
    reversible do |direction|
      direction.up { execute "CREATE TYPE order_status AS ENUM ('pending', 'paid', 'shipped')" }
      direction.down { execute "DROP TYPE order_status" }
    end
    create_table :customers do |t|
      t.string :email, null: false
      t.string :name, limit: 50
      t.string :fax, index: true
      t.timestamps
    end
    create_table :products, comment: "The catalog" do |t|
      t.string :sku, null: false, index: { unique: true }
      t.integer :price
      t.integer :stock, null: false, default: 0
      t.string :tags, array: true, null: false, default: []
      t.string :unit, default: "piece"
      t.check_constraint "stock >= 0", name: "in_stock"
    end
    create_table :purchases do |t|
      t.references :customer, null: false, foreign_key: true
      t.integer :number, null: false
      t.column :status, :order_status, null: false, default: "pending"
      t.timestamps
    end
    create_table :lines do |t|
      t.references :order, null: false, foreign_key: { to_table: :purchases, on_delete: :cascade }
      t.references :product, null: false, foreign_key: true
      t.integer :quantity, limit: 2, null: false, default: 1
    end
  end
end
