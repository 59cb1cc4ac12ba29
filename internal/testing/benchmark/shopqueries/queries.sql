-- Each line is one query, followed by its name. Every result has a total order.
SELECT * FROM orders WHERE customer_id = 4211 ORDER BY created_at DESC LIMIT 20; -- customer: newest orders
SELECT * FROM orders WHERE customer_id = 0 ORDER BY created_at DESC LIMIT 20 OFFSET 5000; -- customer: deep offset
SELECT * FROM orders WHERE customer_id = 0 AND (created_at < '2024-03-01' OR created_at = '2024-03-01' AND id < 99) ORDER BY created_at DESC, id DESC LIMIT 20; -- customer: keyset with OR
SELECT * FROM orders WHERE customer_id IN (0, 1, 2) AND (created_at < '2024-02-01' OR created_at = '2024-02-01' AND id < 99) ORDER BY created_at DESC, id DESC LIMIT 20; -- customer: keyset of a household
SELECT * FROM orders WHERE customer_id = 4211 ORDER BY id DESC LIMIT 20; -- customer: orders by ID
SELECT * FROM orders WHERE customer_id = 0 ORDER BY total_cents DESC, id LIMIT 20; -- customer: largest orders
SELECT * FROM orders WHERE customer_id = 17 AND status = 'returned' ORDER BY created_at DESC LIMIT 20; -- customer: returned orders
SELECT o.* FROM orders o JOIN customers c ON c.id = o.customer_id WHERE c.email = 'c912@example.com' ORDER BY o.created_at DESC LIMIT 20; -- customer: orders by email
SELECT o.* FROM orders o JOIN customers c ON c.id = o.customer_id WHERE lower(c.email) = 'c19012@example.com' ORDER BY o.created_at DESC LIMIT 20; -- customer: orders by folded email
SELECT * FROM orders WHERE customer_id = (SELECT id FROM customers WHERE email = 'c0@example.com') ORDER BY created_at LIMIT 50; -- customer: orders by subquery
SELECT * FROM shipments WHERE order_id IN (SELECT id FROM orders WHERE customer_id = 11011) ORDER BY id DESC LIMIT 20; -- customer: shipments by IN
SELECT s.* FROM shipments s JOIN orders o ON o.id = s.order_id WHERE o.customer_id = 0 ORDER BY s.id DESC LIMIT 20; -- customer: shipments of a wholesaler
SELECT r.* FROM returns r WHERE EXISTS (SELECT 1 FROM orders o WHERE o.id = r.order_id AND o.customer_id = 8123) ORDER BY r.requested_at DESC LIMIT 20; -- customer: returns by EXISTS
SELECT o.id, o.status, s.carrier, s.delivered_at, r.reason FROM orders o LEFT JOIN shipments s ON s.order_id = o.id LEFT JOIN returns r ON r.order_id = o.id WHERE o.customer_id = 35 ORDER BY o.created_at DESC LIMIT 25; -- customer: orders with tracking
SELECT o.id, (SELECT count(*) FROM line_items WHERE order_id = o.id), (SELECT max(shipped_at) FROM shipments WHERE order_id = o.id), EXISTS (SELECT 1 FROM returns WHERE order_id = o.id) FROM orders o WHERE customer_id = 35 ORDER BY created_at DESC LIMIT 25; -- customer: order summaries
SELECT o.id, o.created_at, count(*), sum(l.quantity * l.price_cents) FROM orders o JOIN line_items l ON l.order_id = o.id WHERE o.customer_id = 0 GROUP BY o.id ORDER BY o.created_at DESC LIMIT 20; -- customer: grouped order totals
SELECT o.id, string_agg(p.name, ', ' ORDER BY l.line_number) FROM orders o JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id WHERE o.customer_id = 3 GROUP BY o.id, o.created_at ORDER BY o.created_at DESC LIMIT 10; -- customer: item lists
SELECT o.id, t.item_count FROM orders o JOIN (SELECT order_id, count(*) AS item_count FROM line_items GROUP BY order_id) t ON t.order_id = o.id WHERE o.customer_id = 77 ORDER BY o.created_at DESC LIMIT 20; -- customer: join with grouped items
SELECT o.id, t.order_count FROM orders o LEFT JOIN (SELECT customer_id, count(*) AS order_count FROM orders GROUP BY customer_id) t USING (customer_id) WHERE o.seller_id = 2 ORDER BY o.created_at DESC LIMIT 200; -- customer: order counts on a page
SELECT count(*), sum(total_cents), min(created_at), max(created_at) FROM orders WHERE customer_id = 1; -- customer: lifetime value
SELECT date_trunc('month', created_at), count(*), sum(total_cents) FROM orders WHERE customer_id = 0 GROUP BY 1 ORDER BY 1; -- customer: spending by month
SELECT p.id, p.name, max(o.created_at) FROM orders o JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id WHERE o.customer_id = 5 GROUP BY p.id ORDER BY 3 DESC, 1 LIMIT 20; -- customer: buy again
SELECT p.category, sum(l.quantity) FROM orders o JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id WHERE o.customer_id = 2 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5; -- customer: favourite categories
SELECT EXISTS (SELECT 1 FROM orders o JOIN line_items l ON l.order_id = o.id WHERE o.customer_id = 15000 AND l.product_id = 1); -- customer: has bought a bestseller
SELECT o.id FROM orders o WHERE o.customer_id = 0 AND EXISTS (SELECT 1 FROM line_items l WHERE l.order_id = o.id AND l.product_id = 70001) ORDER BY o.created_at DESC LIMIT 10; -- customer: orders with a rare product
SELECT DISTINCT o.id, o.created_at FROM orders o JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id WHERE o.customer_id = 4 AND p.name ILIKE '%ab1%' ORDER BY o.created_at DESC LIMIT 20; -- customer: search in orders
SELECT o.id FROM orders o WHERE o.customer_id = 1 AND NOT EXISTS (SELECT 1 FROM shipments s WHERE s.order_id = o.id AND s.delivered_at IS NOT NULL) ORDER BY o.created_at DESC LIMIT 20; -- customer: undelivered orders
SELECT * FROM (SELECT 'order' AS kind, id, created_at AS at FROM orders WHERE customer_id = 9 UNION ALL SELECT 'return', r.id, r.requested_at FROM returns r JOIN orders o ON o.id = r.order_id WHERE o.customer_id = 9 UNION ALL SELECT 'shipment', s.id, s.shipped_at FROM shipments s JOIN orders o ON o.id = s.order_id WHERE o.customer_id = 9) e ORDER BY at DESC, kind LIMIT 30; -- customer: activity feed
SELECT c.name, o.id, o.total_cents FROM customers c LEFT JOIN orders o ON o.customer_id = c.id WHERE c.id = 0 ORDER BY o.created_at DESC LIMIT 20; -- customer: account with orders
SELECT * FROM orders WHERE customer_id = 12 AND extract(year FROM created_at) = 2024 ORDER BY created_at DESC LIMIT 20; -- customer: orders of a year
SELECT o.*, c.name, l.line_number, p.name, s.tracking_code FROM orders o JOIN customers c ON c.id = o.customer_id JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id LEFT JOIN shipments s ON s.order_id = o.id WHERE o.id = 1234567 ORDER BY l.line_number; -- order: details
SELECT o.id, o.status, c.email FROM shipments s JOIN orders o ON o.id = s.order_id JOIN customers c ON c.id = o.customer_id WHERE s.tracking_code = 'T' || md5('t777'); -- order: by tracking code
SELECT id, tracking_code FROM shipments WHERE starts_with(tracking_code, 'Tabc12') ORDER BY id DESC LIMIT 10; -- order: by tracking prefix
SELECT id FROM orders WHERE customer_id = 0 AND (created_at, id) > (SELECT created_at, id FROM orders WHERE id = 1000007) ORDER BY created_at, id LIMIT 1; -- order: next of the customer
SELECT id, status FROM orders WHERE id IN (SELECT unnest(ARRAY[5, 70000, 140000, 900001, 1999999])) ORDER BY created_at DESC LIMIT 20; -- order: by list of IDs
SELECT o.*, c.name FROM orders o JOIN customers c ON c.id = o.customer_id WHERE o.seller_id = 1 AND o.status = 'held' ORDER BY o.created_at DESC LIMIT 25; -- seller: rare status
SELECT * FROM orders WHERE seller_id = 420 AND status = 'delivered' ORDER BY created_at DESC LIMIT 25; -- seller: frequent status
SELECT * FROM orders WHERE seller_id = 1 AND status IN ('pending', 'held') ORDER BY created_at LIMIT 50; -- seller: oldest open orders
SELECT * FROM orders WHERE seller_id = 1 AND total_cents > 100400 ORDER BY created_at DESC LIMIT 25; -- seller: large orders
SELECT o.id, o.total_cents FROM orders o JOIN sellers s ON s.id = o.seller_id WHERE s.name = 'Seller 1' ORDER BY o.created_at DESC LIMIT 25 OFFSET 100; -- seller: by name
SELECT id, total_cents FROM orders WHERE seller_id = 3 ORDER BY total_cents DESC, id LIMIT 10; -- seller: top orders
SELECT status, count(*) FROM orders WHERE seller_id = 5 GROUP BY status ORDER BY status; -- seller: counts by status
SELECT count(*) FROM orders WHERE seller_id = 1; -- seller: order count
SELECT created_at::date, count(*), sum(total_cents) FROM orders WHERE seller_id = 1 AND created_at >= '2025-11-15' GROUP BY 1 ORDER BY 1; -- seller: daily revenue
SELECT d, count(o.id) FROM generate_series(timestamptz '2025-10-01', '2025-10-30', '1 day') d LEFT JOIN orders o ON date_trunc('day', o.created_at) = d AND o.seller_id = 4 GROUP BY d ORDER BY d; -- seller: calendar by truncation
SELECT d, coalesce(sum(o.total_cents), 0) FROM generate_series(timestamptz '2025-10-01', '2025-10-30', '1 day') d LEFT JOIN orders o ON o.created_at >= d AND o.created_at < d + interval '1 day' AND o.seller_id = 4 GROUP BY d ORDER BY d; -- seller: calendar by range
SELECT c.id, c.name, sum(o.total_cents) FROM orders o JOIN customers c ON c.id = o.customer_id WHERE o.seller_id = 6 GROUP BY c.id ORDER BY 3 DESC, 1 LIMIT 10; -- seller: best customers
SELECT l.product_id, sum(l.quantity * l.price_cents) FROM orders o JOIN line_items l ON l.order_id = o.id WHERE o.seller_id = 2 AND o.created_at >= '2025-11-01' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10; -- seller: best products
SELECT count(DISTINCT customer_id) FROM orders WHERE seller_id = 2; -- seller: distinct customers
SELECT r.*, o.customer_id FROM returns r JOIN orders o ON o.id = r.order_id WHERE o.seller_id = 480 ORDER BY r.requested_at DESC LIMIT 20; -- seller: returns of a small seller
SELECT r.*, o.customer_id FROM returns r JOIN orders o ON o.id = r.order_id WHERE o.seller_id = 1 ORDER BY r.requested_at DESC LIMIT 20; -- seller: returns of a large seller
SELECT count(*), count(r.id), sum(r.refund_cents) FROM orders o LEFT JOIN returns r ON r.order_id = o.id WHERE o.seller_id = 7; -- seller: return rate
SELECT o.id FROM orders o LEFT JOIN shipments s ON s.order_id = o.id WHERE o.seller_id = 9 AND s.id IS NULL AND o.status <> 'cancelled' ORDER BY o.created_at LIMIT 25; -- seller: unshipped orders
SELECT o.id, c.name FROM orders o JOIN customers c ON c.id = o.customer_id WHERE o.seller_id = 1 AND c.email LIKE 'c1777%' ORDER BY o.created_at DESC LIMIT 25; -- seller: search by email
SELECT o.id FROM orders o JOIN customers c ON c.id = o.customer_id WHERE o.seller_id = 8 AND (c.name ILIKE '%abc%' OR o.shipping_address ILIKE '%abcd%') ORDER BY o.created_at DESC LIMIT 25; -- seller: free text search
SELECT o.id, l.line_number, l.product_id FROM orders o JOIN line_items l ON l.order_id = o.id WHERE o.seller_id = 12 AND o.created_at >= '2025-01-01' ORDER BY o.created_at, l.line_number; -- seller: export
SELECT * FROM orders WHERE seller_id = 1 AND customer_id = 19000 ORDER BY created_at DESC LIMIT 20; -- seller: orders of one customer
SELECT o.id, o.seller_id FROM orders o JOIN sellers s ON s.id = o.seller_id WHERE s.region = 'north' ORDER BY o.created_at DESC LIMIT 50; -- seller: feed of a region
SELECT s.id, o.id FROM sellers s, LATERAL (SELECT id FROM orders WHERE seller_id = s.id ORDER BY created_at DESC LIMIT 3) o ORDER BY s.id, o.id; -- seller: newest orders of each
SELECT * FROM orders WHERE status NOT IN ('delivered', 'returned', 'cancelled') ORDER BY created_at LIMIT 50; -- support: oldest open orders
SELECT * FROM orders WHERE customer_id = 0 OR seller_id = 1 ORDER BY created_at DESC LIMIT 20; -- support: large buyer or seller
SELECT * FROM orders WHERE customer_id = 18000 OR seller_id = 499 ORDER BY created_at DESC LIMIT 20; -- support: small buyer or seller
SELECT o.id FROM orders o JOIN customers c ON c.id = o.customer_id WHERE o.id = 4242 OR c.email = 'c4242@example.com' ORDER BY o.id DESC LIMIT 20; -- support: order number or email
SELECT * FROM orders WHERE (0 = 0 OR seller_id = 0) AND (6001 = 0 OR customer_id = 6001) AND status = coalesce(NULL, status) ORDER BY created_at DESC LIMIT 20; -- support: optional filters
SELECT id, coupon FROM orders WHERE coupon = 'SAVE7' ORDER BY id DESC LIMIT 20; -- support: orders with a coupon
SELECT o.id, o.created_at FROM orders o JOIN line_items l ON l.order_id = o.id WHERE l.product_id = 98765 ORDER BY o.created_at DESC LIMIT 20; -- support: orders of a rare product
SELECT o.id, o.created_at FROM orders o WHERE o.id IN (SELECT order_id FROM line_items WHERE product_id = 1) ORDER BY o.created_at DESC LIMIT 20; -- support: orders of a bestseller
SELECT DISTINCT c.email FROM customers c JOIN orders o ON o.customer_id = c.id LEFT JOIN line_items l ON l.order_id = o.id WHERE l.product_id IN (SELECT id FROM products WHERE sku = 'SKU-1000900') ORDER BY 1; -- support: recall list
SELECT o.id, c.name FROM orders o JOIN customers c ON c.id = o.customer_id WHERE c.tier = 'gold' AND o.status = 'pending' ORDER BY o.created_at LIMIT 50; -- support: pending orders of gold customers
SELECT c.id, (SELECT id FROM orders WHERE customer_id = c.id AND status = 'returned' ORDER BY created_at DESC LIMIT 1) FROM customers c WHERE c.id BETWEEN 5000 AND 5049 ORDER BY c.id; -- support: last return of 50 customers
SELECT DISTINCT ON (customer_id) customer_id, id, status FROM orders WHERE customer_id IN (0, 1, 2, 3, 4) ORDER BY customer_id, created_at DESC; -- support: last order by DISTINCT ON
SELECT c.id, count(o.id), max(o.created_at) FROM customers c LEFT JOIN orders o ON o.customer_id = c.id WHERE c.id > 9000 GROUP BY c.id ORDER BY c.id LIMIT 50; -- support: customer list
SELECT id, name FROM customers WHERE name ILIKE '%f00%' ORDER BY name LIMIT 20; -- support: customer search
SELECT o.id FROM orders o WHERE EXISTS (SELECT 1 FROM returns r WHERE r.order_id = o.id AND r.refund_cents > o.total_cents AND r.requested_at >= '2024-06-01' AND r.requested_at < '2024-06-03') ORDER BY o.id DESC LIMIT 20; -- support: excessive refunds
SELECT r.id, p.name, c.email FROM returns r JOIN line_items l USING (order_id, line_number) JOIN products p ON p.id = l.product_id JOIN orders o ON o.id = r.order_id JOIN customers c ON c.id = o.customer_id WHERE r.reason = 'counterfeit' ORDER BY r.requested_at DESC LIMIT 20; -- support: counterfeit reports
SELECT id, shipped_at FROM shipments WHERE carrier = 'dhl' AND delivered_at IS NULL ORDER BY shipped_at LIMIT 10; -- support: lost parcels
SELECT id, carrier FROM shipments WHERE shipped_at >= '2025-03-03 10:00' AND shipped_at < '2025-03-03 11:00' ORDER BY shipped_at; -- support: shipments of an hour
SELECT o.id, l.line_number FROM orders o JOIN line_items l ON l.order_id = o.id WHERE (o.id, l.line_number) > (1900000, 1) ORDER BY o.id, l.line_number LIMIT 1000; -- support: export page
SELECT status, count(*) FROM orders GROUP BY status ORDER BY status; -- dashboard: counts by status
SELECT DISTINCT carrier FROM shipments ORDER BY carrier; -- dashboard: carriers
SELECT count(*), sum(total_cents), avg(total_cents), count(*) FILTER (WHERE status = 'cancelled') FROM orders WHERE created_at >= '2025-12-10'; -- dashboard: last week
SELECT date_trunc('hour', created_at), count(*) FROM orders WHERE created_at >= '2025-12-15' GROUP BY 1 ORDER BY 1; -- dashboard: orders by hour
SELECT count(*) FROM orders WHERE created_at::date = '2025-05-05'; -- dashboard: orders of a day
SELECT s.name, sum(o.total_cents) FROM orders o JOIN sellers s ON s.id = o.seller_id WHERE o.created_at >= '2025-11-18' GROUP BY s.name ORDER BY 2 DESC, 1 LIMIT 10; -- dashboard: top sellers
SELECT p.category, sum(l.quantity * l.price_cents) FROM orders o JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id WHERE o.created_at >= '2025-12-10' GROUP BY 1 ORDER BY 1; -- dashboard: revenue by category
SELECT reason, count(*), sum(refund_cents) FROM returns WHERE requested_at >= '2025-09-01' GROUP BY 1 ORDER BY 1; -- dashboard: return reasons
SELECT id, total_cents FROM orders ORDER BY total_cents DESC, id LIMIT 10; -- dashboard: largest orders
SELECT seller_id, max(created_at) FROM orders GROUP BY seller_id ORDER BY 2, 1 LIMIT 20; -- dashboard: inactive sellers
SELECT date_trunc('month', created_at), count(*), sum(total_cents) FROM orders WHERE status <> 'cancelled' GROUP BY 1 ORDER BY 1; -- report: revenue by month
WITH monthly AS (SELECT date_trunc('month', requested_at) AS month, sum(refund_cents) AS refunds FROM returns GROUP BY 1) SELECT a.month, a.refunds - b.refunds FROM monthly a LEFT JOIN monthly b ON b.month = a.month - interval '1 month' ORDER BY 1; -- report: change in refunds
SELECT customer_id, count(*), sum(total_cents) FROM orders GROUP BY customer_id ORDER BY 3 DESC, 1 LIMIT 20; -- report: top customers
SELECT c.country, count(*), sum(o.total_cents) FROM orders o JOIN customers c ON c.id = o.customer_id GROUP BY 1 ORDER BY 1; -- report: revenue by country
SELECT sum(quantity * price_cents), count(*) FROM line_items WHERE quantity > 2; -- report: bulk revenue
SELECT carrier, count(*), avg(delivered_at - shipped_at) FROM shipments WHERE shipped_at >= '2025-10-01' GROUP BY 1 ORDER BY 1; -- report: delivery times
SELECT count(*) FROM shipments WHERE delivered_at > shipped_at + interval '5 days'; -- report: late deliveries
SELECT count(*) FROM customers c WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.id AND o.created_at >= '2025-11-01'); -- report: lapsed customers
SELECT count(*) FROM orders WHERE status = 'returned' AND id NOT IN (SELECT order_id FROM returns); -- report: returns without a record
SELECT p.category, count(*) FROM returns r JOIN line_items l USING (order_id, line_number) JOIN products p ON p.id = l.product_id GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10; -- report: returns by category
SELECT s.carrier, count(*) FROM orders o JOIN shipments s ON s.order_id = o.id WHERE o.total_cents > 50000 GROUP BY 1 ORDER BY 1; -- report: carriers of large orders
SELECT count(*) FROM (SELECT customer_id FROM orders WHERE created_at >= '2025-10-01' GROUP BY 1 HAVING count(*) >= 15) r; -- report: repeat customers
