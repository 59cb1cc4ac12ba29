# An order-history service on ActiveRecord.
require "logger"
require "active_record"

ActiveRecord::Base.establish_connection(url: ENV.fetch("DATABASE_URL"), pool: 10)
ActiveRecord::Migration.verbose = false
START = Time.utc(2024, 1, 1)

class Customer < ActiveRecord::Base
  has_many :orders, -> { order(created_at: :desc) }, dependent: :destroy
end

class Product < ActiveRecord::Base
end

class Order < ActiveRecord::Base
  belongs_to :customer
  has_many :lines
  has_many :products, through: :lines
end

class Line < ActiveRecord::Base
  belongs_to :order
  belongs_to :product
end

def migrate(version)
  connection = ActiveRecord::Base.connection
  ActiveRecord::Migrator.migrations_paths = ["migrate"]
  # ActiveRecord 7.2 moved the method to the pool.
  (connection.respond_to?(:migration_context) ? connection : connection.pool).migration_context.migrate(version)
  [Customer, Product].each(&:reset_column_information)
end

def reflect
  connection = ActiveRecord::Base.connection
  connection.tables.sort.each do |table|
    p [table, connection.primary_key(table), connection.pk_and_sequence_for(table)&.map(&:to_s), connection.table_comment(table)]
    connection.columns(table).each { |column| p [column.name, column.sql_type, column.array, column.null, column.default, column.default_function] }
    connection.indexes(table).each { |index| p [index.name, index.unique, index.columns.is_a?(Array) && index.columns, index.orders, index.where.nil?] }
    p connection.foreign_keys(table).map(&:options), connection.check_constraints(table).map(&:expression)
  end
  ActiveRecord::SchemaDumper.ignore_tables = %w[customers orders]
  puts ActiveRecord::SchemaDumper.dump(connection.respond_to?(:migration_context) ? connection : connection.pool, StringIO.new).string.lines.grep(/^ +(t\.|create_table|add_)/)
end

def load_rows
  customers = 8.times.map { |i| Customer.create!(email: "User#{i}@example.com", full_name: "User #{i}") }
  Product.upsert_all(6.times.map { |i| { sku: "p#{i}", price: i + 0.5, stock: 20, tags: %w[sale new gift].first(i % 4) } }, unique_by: :sku)
  products = Product.order(:sku).to_a
  70.times do |i|
    lines = (i % 4).times.map { |k| Line.new(product: products[(i + k) % 6], quantity: 1 + k) }
    status = %w[pending paid shipped][i % 3]
    customers[i % 7].orders.create!(number: 100 + i, status: status, details: { coupon: "c#{i % 9}" }, created_at: START + i * 86_400, lines: lines)
  end
end

def read_pages
  customer = Customer.find_by!("lower(email) = ?", "user0@example.com")
  %i[preload eager_load includes].each_with_index do |strategy, page|
    orders = customer.orders.public_send(strategy, lines: :product).limit(4).offset(4 * page)
    p(orders.map { |order| [order.number, order.status, order.lines.map { |line| line.product.sku }.sort] })
  end
  p customer.orders.count, customer.orders.first.products.order(:sku).pluck(:sku, :tags)
  p Order.where(status: "pending").order(:created_at).limit(3).pluck(:number, :created_at, :details)
  p Order.where("details @> ?", { coupon: "c2" }.to_json).find_each(batch_size: 3).map(&:number).sort
  p Product.where("tags @> ARRAY[?]::varchar[]", %w[new]).where("? = ANY (tags)", "sale").order(:sku).pluck(:sku)
  p Order.joins(lines: :product).group(:status).order(:status).sum("quantity * price"), Customer.where.missing(:orders).order(:email).pluck(:email)
end

def check_out(number)
  Order.transaction do
    product = Product.lock.find_by!(sku: "p0")
    customer = Customer.create_or_find_by!(email: "Buyer#{number % 3}@example.com")
    customer.orders.create!(number: number, lines: [Line.new(product: product)])
    product.decrement!(:stock)
  end
rescue ActiveRecord::StatementInvalid => e
  raise unless e.cause.is_a?(PG::CheckViolation)
end

migrate(1)
Customer.create!(email: "First@example.com", name: "First")
Product.create!(sku: "p0")
migrate(2)
reflect
load_rows
read_pages
threads = (1000...1030).each_slice(5).map do |numbers|
  Thread.new { ActiveRecord::Base.connection_pool.with_connection { numbers.count { |number| check_out(number) } } }
end
p threads.sum(&:value), Product.find_by!(sku: "p0").stock
Customer.find_by!(full_name: "User 1").destroy!
p Order.count, Line.count
migrate(0)
p ActiveRecord::Base.connection.tables.sort
