-- count
SELECT count(*) FROM line_items

-- sum
SELECT sum(price_cents), sum(quantity) FROM line_items

-- by_status
SELECT status, count(*), sum(total_cents) FROM orders GROUP BY 1 ORDER BY 1

-- by_month
SELECT date_trunc('month', created_at), count(*), sum(total_cents) FROM orders GROUP BY 1 ORDER BY 1

-- by_product
SELECT product_id, sum(quantity) FROM line_items GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20

-- seller_by_month
SELECT date_trunc('month', created_at), count(*), sum(total_cents) FROM orders WHERE seller_id = 1 GROUP BY 1 ORDER BY 1

-- seller_by_product
SELECT l.product_id, sum(l.quantity * l.price_cents) FROM orders o JOIN line_items l ON l.order_id = o.id
WHERE o.seller_id = 1 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20

-- daily_revenue
SELECT created_at::date, count(*), sum(total_cents) FROM orders WHERE status <> 'returned' GROUP BY 1 ORDER BY 1

-- seller_payouts
SELECT o.seller_id, count(*), sum(l.quantity * l.price_cents) FROM orders o JOIN line_items l ON l.order_id = o.id
WHERE o.status <> 'returned' GROUP BY 1 ORDER BY 3 DESC, 1

-- category_by_month
SELECT p.category, date_trunc('month', o.created_at), count(DISTINCT o.id), sum(l.quantity * l.price_cents)
FROM orders o JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id GROUP BY 1, 2 ORDER BY 1, 2

-- orders_by_time
SELECT * FROM orders ORDER BY created_at, id

-- running_balance
SELECT seller_id, max(balance), sum(balance)
FROM (SELECT seller_id, sum(total_cents) OVER (PARTITION BY seller_id ORDER BY created_at, id) AS balance FROM orders) balances GROUP BY 1 ORDER BY 1

-- distinct_orders
SELECT count(DISTINCT o.id) FROM orders o JOIN line_items l ON l.order_id = o.id WHERE l.quantity > 1

-- list_page
SELECT DISTINCT ids.id, ids.total_cents FROM (SELECT o.id, o.total_cents, c.email, l.line_number FROM orders o
LEFT JOIN customers c ON c.id = o.customer_id LEFT JOIN line_items l ON l.order_id = o.id WHERE o.status <> 'returned') ids
ORDER BY ids.total_cents DESC, ids.id LIMIT 20 OFFSET 40

-- list_total
SELECT count(DISTINCT o.id) FROM orders o LEFT JOIN customers c ON c.id = o.customer_id LEFT JOIN line_items l ON l.order_id = o.id
WHERE o.status <> 'returned'
