-- Four rounds of queries in the format of queries.sql. Each was written after the one before had been tuned.

-- Round 1
SELECT o.id, o.created_at, o.status, c.id, c.name FROM orders o INNER JOIN customers c ON (o.customer_id = c.id) WHERE c.country = 'JP' AND o.status = 'cancelled' ORDER BY o.created_at DESC, o.id DESC LIMIT 100 OFFSET 400; -- admin: cancelled orders of a country
SELECT count(*) FROM orders o INNER JOIN customers c ON (o.customer_id = c.id) WHERE c.country = 'JP' AND o.status = 'cancelled'; -- admin: count for that page
SELECT count(*) FROM (SELECT DISTINCT o.id, o.created_at FROM orders o JOIN line_items l ON l.order_id = o.id WHERE o.seller_id = 20 AND l.quantity >= 4) subquery; -- admin: count of distinct orders
SELECT id, status, total_cents, count(*) OVER () FROM orders WHERE seller_id = 3 ORDER BY created_at DESC LIMIT 20 OFFSET 40; -- admin: page with a window count
SELECT * FROM orders ORDER BY id LIMIT 50 OFFSET 500000; -- admin: deep offset by ID
SELECT * FROM orders ORDER BY created_at DESC LIMIT 50 OFFSET 200000; -- admin: deep offset by time
SELECT o.id, s.carrier FROM orders o LEFT JOIN shipments s ON s.order_id = o.id ORDER BY o.id DESC LIMIT 25 OFFSET 20000; -- admin: deep offset over a join
SELECT id FROM orders WHERE shipping_address ILIKE '%abc12%' ORDER BY created_at DESC LIMIT 20; -- admin: address search
SELECT count(*) FROM orders WHERE upper(shipping_address) LIKE upper('%dead%'); -- admin: count of an address search
SELECT id, name FROM products WHERE name ILIKE '%cafe%' OR sku ILIKE '%99999%' ORDER BY name, id LIMIT 20; -- admin: product search
SELECT id FROM orders WHERE id::text LIKE '12345%' ORDER BY id DESC LIMIT 20; -- admin: order number search
SELECT o.id FROM orders o WHERE o.total_cents BETWEEN 5000 AND 5010 AND o.created_at >= '2025-01-01' ORDER BY o.total_cents, o.id LIMIT 50; -- admin: amount search
SELECT o.id, c.name FROM orders o JOIN customers c ON c.id = o.customer_id WHERE o.seller_id = 10 ORDER BY c.name, o.id LIMIT 25; -- admin: sorted by customer name
SELECT o.id, s.delivered_at FROM orders o LEFT JOIN shipments s ON s.order_id = o.id WHERE o.seller_id = 15 ORDER BY s.delivered_at DESC NULLS LAST, o.id LIMIT 25; -- admin: sorted by delivery
SELECT c.id, c.name, count(o.id) n FROM customers c LEFT JOIN orders o ON o.customer_id = c.id GROUP BY c.id ORDER BY n DESC, c.id LIMIT 25; -- admin: customers by order count
SELECT c.id, (SELECT sum(total_cents) FROM orders WHERE customer_id = c.id) v FROM customers c WHERE c.tier = 'gold' ORDER BY v DESC NULLS LAST, c.id LIMIT 20; -- admin: gold customers by value
SELECT p.id, p.name, coalesce(sum(l.quantity), 0) FROM products p LEFT JOIN line_items l ON l.product_id = p.id WHERE p.category = 'category 7' GROUP BY p.id ORDER BY 3 DESC, 1 LIMIT 20; -- catalog: bestsellers of a category
SELECT p.id FROM products p WHERE NOT EXISTS (SELECT 1 FROM line_items l WHERE l.product_id = p.id) ORDER BY p.id LIMIT 50; -- catalog: unsold products
SELECT b.product_id, count(*) FROM line_items a JOIN line_items b ON b.order_id = a.order_id AND b.product_id <> a.product_id WHERE a.product_id = 25 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10; -- catalog: bought together
SELECT product_id, sum(quantity) FROM line_items GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10; -- catalog: bestsellers of all time
SELECT date_trunc('week', o.created_at), sum(l.quantity) FROM line_items l JOIN orders o ON o.id = l.order_id WHERE l.product_id = 2 GROUP BY 1 ORDER BY 1; -- catalog: weekly sales of a product
SELECT count(DISTINCT o.customer_id) FROM line_items l JOIN orders o ON o.id = l.order_id WHERE l.product_id = 1; -- catalog: buyers of a bestseller
SELECT * FROM (SELECT p.category, p.id, sum(l.quantity) q, rank() OVER (PARTITION BY p.category ORDER BY sum(l.quantity) DESC, p.id) r FROM orders o JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id WHERE o.created_at >= '2025-12-01' GROUP BY p.category, p.id) t WHERE r <= 3 ORDER BY 1, r; -- catalog: top three of each category
SELECT p.category, sum(l.quantity * l.price_cents) FROM line_items l JOIN products p ON p.id = l.product_id GROUP BY 1 ORDER BY 1; -- catalog: revenue of all time by category
SELECT category, count(*), min(price_cents), max(price_cents), round(avg(price_cents)) FROM products GROUP BY 1 ORDER BY 1; -- catalog: facets
SELECT customer_id, id FROM (SELECT customer_id, id, row_number() OVER (PARTITION BY customer_id ORDER BY created_at DESC) n FROM orders WHERE customer_id BETWEEN 100 AND 199) t WHERE n <= 3 ORDER BY 1, 2; -- window: three newest of each customer
SELECT seller_id, id FROM (SELECT seller_id, id, row_number() OVER (PARTITION BY seller_id ORDER BY total_cents DESC, id) n FROM orders WHERE created_at >= '2025-11-01') t WHERE n = 1 ORDER BY 1; -- window: largest order of each seller
SELECT d, revenue, sum(revenue) OVER (ORDER BY d), round(avg(revenue) OVER (ORDER BY d ROWS 6 PRECEDING)) FROM (SELECT created_at::date d, sum(total_cents) revenue FROM orders WHERE created_at >= '2025-07-01' GROUP BY 1) t ORDER BY d; -- window: running revenue
SELECT id, created_at - lag(created_at) OVER (ORDER BY created_at) FROM orders WHERE customer_id = 0 ORDER BY created_at DESC LIMIT 20; -- window: time between orders
SELECT avg(gap) FROM (SELECT created_at - lag(created_at) OVER (PARTITION BY customer_id ORDER BY created_at) gap FROM orders WHERE customer_id BETWEEN 1000 AND 3000) t; -- window: mean reorder time
SELECT q, count(*), sum(v) FROM (SELECT ntile(10) OVER (ORDER BY sum(total_cents), customer_id) q, sum(total_cents) v FROM orders WHERE created_at >= '2025-01-01' GROUP BY customer_id) t GROUP BY 1 ORDER BY 1; -- window: customer deciles
SELECT status, count(*), round(100.0 * count(*) / sum(count(*)) OVER (), 2) FROM orders WHERE created_at >= '2025-09-01' GROUP BY 1 ORDER BY 1; -- window: status shares
SELECT DISTINCT ON (seller_id) seller_id, id, total_cents FROM orders ORDER BY seller_id, created_at DESC; -- distinct: last order of each seller
SELECT DISTINCT ON (o.customer_id) o.customer_id, r.id FROM returns r JOIN orders o ON o.id = r.order_id WHERE r.requested_at >= '2025-10-01' ORDER BY o.customer_id, r.requested_at DESC; -- distinct: last return of each customer
SELECT DISTINCT coupon FROM orders WHERE coupon IS NOT NULL ORDER BY 1; -- distinct: coupons
SELECT DISTINCT c.id, c.email FROM customers c JOIN orders o ON o.customer_id = c.id WHERE o.created_at >= '2025-12-01' AND o.total_cents > 90000 ORDER BY c.id; -- distinct: recent large buyers
SELECT date_trunc('month', created_at), count(DISTINCT customer_id) FROM orders WHERE created_at >= '2025-01-01' GROUP BY 1 ORDER BY 1; -- distinct: monthly active customers
SELECT count(DISTINCT customer_id), count(DISTINCT seller_id), count(*) FROM orders WHERE created_at BETWEEN '2025-06-01' AND '2025-07-01'; -- distinct: activity of a month
SELECT o.seller_id, count(DISTINCT o.id), sum(l.quantity) FROM orders o JOIN line_items l ON l.order_id = o.id WHERE o.created_at >= '2025-07-01' AND o.created_at < '2025-10-01' GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 20; -- distinct: orders and units of a quarter
SELECT to_char(created_at, 'YYYY-MM'), status, count(*) FROM orders WHERE created_at >= '2025-01-01' GROUP BY 1, 2 ORDER BY 1, 2; -- report: statuses by formatted month
SELECT extract(dow FROM created_at), extract(hour FROM created_at), count(*) FROM orders WHERE created_at >= '2025-09-01' GROUP BY 1, 2 ORDER BY 1, 2; -- report: heat map
SELECT (created_at AT TIME ZONE 'America/New_York')::date, sum(total_cents) FROM orders WHERE created_at >= '2025-10-01' GROUP BY 1 ORDER BY 1; -- report: revenue by local day
SELECT CASE WHEN total_cents < 2000 THEN 'small' WHEN total_cents < 50000 THEN 'medium' ELSE 'large' END, count(*) FROM orders GROUP BY 1 ORDER BY 1; -- report: order sizes
SELECT width_bucket(total_cents, 0, 100000, 10), count(*) FROM orders WHERE seller_id = 2 GROUP BY 1 ORDER BY 1; -- report: histogram of a seller
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY total_cents), percentile_disc(0.95) WITHIN GROUP (ORDER BY total_cents) FROM orders WHERE created_at >= '2025-11-01'; -- report: median order
SELECT carrier, percentile_cont(0.9) WITHIN GROUP (ORDER BY delivered_at - shipped_at) FROM shipments WHERE shipped_at >= '2025-09-01' GROUP BY 1 ORDER BY 1; -- report: delivery percentiles
SELECT round(stddev(total_cents)), mode() WITHIN GROUP (ORDER BY status) FROM orders WHERE seller_id = 30; -- report: spread of a seller
SELECT s.region, o.status, sum(o.total_cents) FROM orders o JOIN sellers s ON s.id = o.seller_id WHERE o.created_at >= '2025-11-01' GROUP BY ROLLUP (s.region, o.status) ORDER BY 1, 2; -- report: subtotals
SELECT d, a.n, b.n FROM (SELECT created_at::date d, count(*) n FROM orders WHERE created_at >= '2025-12-01' GROUP BY 1) a FULL JOIN (SELECT requested_at::date d, count(*) n FROM returns WHERE requested_at >= '2025-12-01' GROUP BY 1) b USING (d) ORDER BY 1; -- report: orders beside returns
SELECT coupon, count(*), sum(total_cents) FROM orders WHERE coupon IS NOT NULL AND created_at >= '2025-01-01' GROUP BY 1 ORDER BY 1; -- report: coupon use
SELECT seller_id, count(*) FILTER (WHERE status = 'returned'), sum(CASE WHEN status = 'cancelled' THEN total_cents ELSE 0 END), count(*) FROM orders GROUP BY 1 HAVING count(*) > 5000 ORDER BY 1; -- report: seller scorecard
WITH f AS (SELECT customer_id, min(created_at) first_at FROM orders GROUP BY 1) SELECT date_trunc('month', first_at), count(*) FROM f GROUP BY 1 ORDER BY 1; -- report: new customers
SELECT date_trunc('quarter', c.joined_at), date_trunc('month', o.created_at), count(DISTINCT c.id) FROM customers c JOIN orders o ON o.customer_id = c.id WHERE o.created_at >= '2025-09-01' GROUP BY 1, 2 ORDER BY 1, 2; -- report: cohorts
SELECT o.seller_id, count(*), sum(r.refund_cents) FROM returns r JOIN orders o ON o.id = r.order_id GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 10; -- report: refunds by seller
SELECT s.carrier, count(*), count(r.id) FROM shipments s LEFT JOIN returns r ON r.order_id = s.order_id AND r.reason = 'damaged' WHERE s.shipped_at >= '2025-06-01' GROUP BY 1 ORDER BY 1; -- report: damage by carrier
SELECT c.country, avg(s.delivered_at - o.created_at) FROM orders o JOIN shipments s ON s.order_id = o.id JOIN customers c ON c.id = o.customer_id WHERE o.created_at >= '2025-08-01' AND o.created_at < '2025-11-01' GROUP BY 1 ORDER BY 1; -- report: lead time by country
SELECT date_trunc('month', o.created_at), sum(l.quantity * l.price_cents) FROM orders o JOIN line_items l ON l.order_id = o.id WHERE o.created_at >= '2025-01-01' AND o.status <> 'cancelled' GROUP BY 1 ORDER BY 1; -- report: item revenue of a year
SELECT n, count(*) FROM (SELECT order_id, count(*) n FROM line_items GROUP BY 1) t GROUP BY 1 ORDER BY 1; -- report: basket sizes
SELECT count(*) FROM orders o WHERE NOT EXISTS (SELECT 1 FROM shipments s WHERE s.order_id = o.id); -- audit: orders without a shipment
SELECT count(*) FROM orders o WHERE o.created_at >= '2025-10-01' AND EXISTS (SELECT 1 FROM line_items l WHERE l.order_id = o.id AND l.price_cents > o.total_cents); -- audit: items above the total
SELECT o.id FROM orders o WHERE o.created_at >= '2025-12-01' AND o.total_cents > (SELECT 1.9 * avg(total_cents) FROM orders i WHERE i.customer_id = o.customer_id) ORDER BY o.id DESC LIMIT 20; -- audit: unusually large orders
SELECT order_id, count(*) FROM shipments GROUP BY 1 HAVING count(*) > 1 ORDER BY 1 LIMIT 20; -- audit: duplicate shipments
SELECT customer_id, total_cents, count(*) FROM orders WHERE created_at >= '2025-09-01' GROUP BY 1, 2 HAVING count(*) > 1 ORDER BY 1, 2 LIMIT 50; -- audit: duplicate orders
SELECT customer_id FROM orders WHERE seller_id = 5 INTERSECT SELECT customer_id FROM orders WHERE seller_id = 6 ORDER BY 1 LIMIT 100; -- segment: buyers of two sellers
SELECT customer_id FROM orders WHERE created_at >= '2025-10-01' AND created_at < '2025-11-01' EXCEPT SELECT customer_id FROM orders WHERE created_at >= '2025-11-01' ORDER BY 1; -- segment: churned customers
SELECT count(*) FROM customers WHERE id IN (SELECT o.customer_id FROM orders o JOIN returns r ON r.order_id = o.id WHERE r.reason = 'late'); -- segment: customers with a late return
SELECT id FROM orders WHERE status = 'held' UNION SELECT order_id FROM returns WHERE reason = 'counterfeit' UNION SELECT order_id FROM shipments WHERE delivered_at IS NULL AND shipped_at < '2025-11-01' ORDER BY 1 DESC LIMIT 50; -- segment: problem orders
SELECT count(*), sum(total_cents) FROM orders WHERE status = 'returned' OR coupon = 'SAVE3'; -- segment: returned or discounted
SELECT count(*), sum(total_cents) FROM orders WHERE seller_id = 1 AND status = 'returned'; -- segment: returns of the largest seller
SELECT o.id, json_agg(json_build_object('sku', p.sku, 'quantity', l.quantity) ORDER BY l.line_number) FROM orders o JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id WHERE o.customer_id = 321 GROUP BY o.id ORDER BY o.id DESC LIMIT 20; -- api: orders with nested items
SELECT o.id, o.created_at, c.email, s.tracking_code FROM orders o JOIN customers c ON c.id = o.customer_id LEFT JOIN shipments s ON s.order_id = o.id WHERE o.created_at >= '2025-11-01' AND o.created_at < '2025-12-01' ORDER BY c.email, o.id; -- export: a month by email

-- Round 2
SELECT o.id, o.total_cents, s.carrier FROM orders o JOIN shipments s ON s.order_id = o.id WHERE o.seller_id = 2 AND s.carrier = 'gls' AND s.delivered_at IS NULL ORDER BY o.created_at DESC LIMIT 50; -- fulfilment: parcels in transit of a seller
SELECT s.id, o.customer_id FROM shipments s JOIN orders o ON o.id = s.order_id WHERE s.delivered_at IS NULL AND s.shipped_at < '2025-12-01' ORDER BY s.shipped_at LIMIT 100; -- fulfilment: overdue parcels
SELECT count(*) FROM shipments WHERE delivered_at IS NULL; -- fulfilment: open parcels
SELECT id, delivered_at FROM shipments WHERE delivered_at >= '2025-06-01' AND delivered_at < '2025-06-02' ORDER BY delivered_at, id; -- fulfilment: deliveries of a day
SELECT shipped_at::date, count(*) FROM shipments WHERE carrier = 'ups' AND shipped_at >= '2025-09-01' GROUP BY 1 ORDER BY 1; -- fulfilment: daily volume of a carrier
SELECT max(delivered_at - shipped_at), count(*) FILTER (WHERE delivered_at IS NULL) FROM shipments WHERE carrier = 'fedex'; -- fulfilment: worst delay of a carrier
SELECT s.carrier, count(*), avg(s.shipped_at - o.created_at) FROM orders o JOIN shipments s ON s.order_id = o.id WHERE o.seller_id = 1 GROUP BY 1 ORDER BY 1; -- fulfilment: handling time of the largest seller
SELECT o.id, l.line_number, p.sku, l.quantity FROM orders o JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id WHERE o.status = 'pending' ORDER BY p.sku, o.id, l.line_number; -- fulfilment: pick list
SELECT o.seller_id, count(*), min(o.created_at) FROM orders o WHERE o.status IN ('pending', 'held', 'shipped') GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20; -- fulfilment: backlog by seller
SELECT o.id FROM orders o LEFT JOIN shipments s ON s.order_id = o.id WHERE s.id IS NULL AND o.created_at >= '2025-11-01' ORDER BY o.id LIMIT 200; -- fulfilment: recent orders without a parcel
SELECT o.id FROM orders o WHERE o.status = 'delivered' AND NOT EXISTS (SELECT 1 FROM shipments s WHERE s.order_id = o.id AND s.delivered_at IS NOT NULL) ORDER BY o.created_at DESC LIMIT 10; -- fulfilment: delivered without proof
SELECT id FROM shipments WHERE tracking_code LIKE '%abcde%' ORDER BY id LIMIT 20; -- fulfilment: partial tracking code
SELECT r.id, r.refund_cents FROM returns r ORDER BY r.refund_cents DESC, r.id LIMIT 25 OFFSET 100; -- returns: largest refunds
SELECT date_trunc('week', r.requested_at), r.reason, count(*) FROM returns r GROUP BY 1, 2 ORDER BY 1, 2; -- returns: weekly reasons
SELECT c.id, c.email, count(*) FROM returns r JOIN orders o ON o.id = r.order_id JOIN customers c ON c.id = o.customer_id GROUP BY c.id HAVING count(*) >= 12 ORDER BY 3 DESC, 1; -- returns: serial returners
SELECT l.product_id, count(*) FROM returns r JOIN line_items l ON l.order_id = r.order_id AND l.line_number = r.line_number WHERE r.requested_at >= '2025-06-01' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20; -- returns: most returned products
SELECT date_trunc('month', o.created_at), count(*), count(r.id) FROM orders o LEFT JOIN returns r ON r.order_id = o.id GROUP BY 1 ORDER BY 1; -- returns: monthly rate
SELECT r.id FROM returns r JOIN orders o ON o.id = r.order_id JOIN customers c ON c.id = o.customer_id WHERE c.tier = 'gold' AND r.reason = 'damaged' ORDER BY r.requested_at DESC LIMIT 30; -- returns: damage of gold customers
SELECT r.id, r.reason FROM returns r JOIN line_items l USING (order_id, line_number) WHERE l.product_id = 1 ORDER BY r.requested_at DESC LIMIT 20; -- returns: of a bestseller
SELECT avg(r.requested_at - s.delivered_at) FROM returns r JOIN shipments s ON s.order_id = r.order_id; -- returns: time after delivery
SELECT (SELECT count(*) FROM orders WHERE created_at >= '2025-12-01'), (SELECT sum(total_cents) FROM orders WHERE created_at >= '2025-12-01'), (SELECT count(*) FROM returns WHERE requested_at >= '2025-12-01'), (SELECT count(*) FROM orders WHERE status = 'pending'); -- home: tiles
SELECT sum(total_cents) FILTER (WHERE created_at >= '2025-11-01'), sum(total_cents) FILTER (WHERE created_at < '2025-11-01') FROM orders WHERE seller_id = 1 AND created_at >= '2025-10-01' AND created_at < '2025-12-01'; -- home: month against month
SELECT count(*) FROM orders; -- home: all orders
SELECT min(total_cents), max(total_cents), min(created_at), max(id) FROM orders; -- home: extremes
SELECT count(*), sum(total_cents) FROM orders WHERE extract(year FROM created_at) = 2025 AND extract(month FROM created_at) = 3; -- home: a month by extraction
SELECT count(*), sum(total_cents) FROM orders WHERE status = 'cancelled' AND created_at >= '2025-01-01'; -- home: cancelled value
SELECT count(*), sum(total_cents) FROM orders WHERE status = 'delivered' AND created_at >= '2025-11-01'; -- home: delivered value
SELECT s.region, date_trunc('quarter', o.created_at), sum(o.total_cents) FROM orders o JOIN sellers s ON s.id = o.seller_id GROUP BY 1, 2 ORDER BY 1, 2; -- home: regions by quarter
SELECT c.tier, count(*), round(avg(o.total_cents)) FROM orders o JOIN customers c ON c.id = o.customer_id WHERE o.created_at >= '2025-11-18' GROUP BY 1 ORDER BY 1; -- home: tiers of a month
SELECT s.id, s.name, (SELECT count(*) FROM orders o WHERE o.seller_id = s.id AND o.created_at >= '2025-11-01'), (SELECT max(created_at) FROM orders o WHERE o.seller_id = s.id) FROM sellers s ORDER BY s.name LIMIT 50; -- home: seller list
SELECT s.id, count(o.id), coalesce(sum(o.total_cents), 0) FROM sellers s LEFT JOIN orders o ON o.seller_id = s.id AND o.created_at >= '2025-10-01' GROUP BY s.id ORDER BY 3 DESC, 1 LIMIT 25; -- home: seller ranking
SELECT s.id, sum(o.total_cents) FROM sellers s JOIN orders o ON o.seller_id = s.id WHERE s.region = 'east' GROUP BY s.id ORDER BY s.id LIMIT 10; -- home: first sellers of a region
WITH spend AS (SELECT customer_id, sum(total_cents) v FROM orders WHERE created_at >= '2025-07-01' GROUP BY 1) SELECT c.email, s.v FROM spend s JOIN customers c ON c.id = s.customer_id WHERE s.v > (SELECT 3 * avg(v) FROM spend) ORDER BY s.v DESC, c.id LIMIT 50; -- crm: big spenders
SELECT c.id, max(o.created_at) FROM customers c JOIN orders o ON o.customer_id = c.id GROUP BY c.id HAVING max(o.created_at) < '2025-11-20' ORDER BY 2, 1 LIMIT 100; -- crm: dormant customers
SELECT c.id, c.name, o.id, o.total_cents FROM customers c LEFT JOIN LATERAL (SELECT * FROM orders WHERE customer_id = c.id ORDER BY created_at DESC LIMIT 1) o ON true WHERE c.country = 'DE' ORDER BY c.id; -- crm: last order of German customers
SELECT c.id, o.id FROM customers c, LATERAL (SELECT id FROM orders WHERE customer_id = c.id ORDER BY total_cents DESC, id LIMIT 3) o WHERE c.tier = 'gold' ORDER BY 1, 2; -- crm: largest orders of gold customers
SELECT o.id FROM orders o WHERE o.created_at = (SELECT max(created_at) FROM orders i WHERE i.customer_id = o.customer_id) AND o.status = 'cancelled' ORDER BY o.id; -- crm: last order was cancelled
SELECT o.id, o.total_cents FROM orders o JOIN (SELECT customer_id, min(created_at) t FROM orders GROUP BY 1) f ON f.customer_id = o.customer_id AND f.t = o.created_at ORDER BY o.total_cents DESC, o.id LIMIT 20; -- crm: largest first orders
SELECT count(*) FROM orders o WHERE o.created_at >= '2025-12-01' AND NOT EXISTS (SELECT 1 FROM orders p WHERE p.customer_id = o.customer_id AND p.seller_id = o.seller_id AND p.created_at < o.created_at) AND o.seller_id = 3; -- crm: first purchases at a seller
SELECT c.id FROM customers c WHERE EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.id AND o.coupon = 'SAVE11') ORDER BY c.id LIMIT 100; -- crm: users of a coupon
SELECT count(*) FROM customers c WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.id AND o.status = 'returned'); -- crm: customers who never returned
SELECT c.id, c.email FROM customers c WHERE (SELECT count(*) FROM orders o WHERE o.customer_id = c.id) > 500 ORDER BY c.id; -- crm: frequent customers
SELECT DISTINCT o.customer_id FROM orders o JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id WHERE p.category = 'category 12' AND o.created_at >= '2025-11-01' ORDER BY 1; -- crm: recent buyers of a category
SELECT seller_id, count(*), sum(total_cents) FROM orders WHERE customer_id = 0 GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 10; -- crm: suppliers of the wholesaler
SELECT o.id FROM orders o JOIN customers c ON c.id = o.customer_id WHERE c.joined_at >= '2023-11-01' AND o.total_cents > 95000 ORDER BY o.created_at DESC LIMIT 25; -- crm: large orders of new customers
SELECT o.id, count(*) FROM orders o JOIN line_items l ON l.order_id = o.id WHERE o.seller_id = 4 GROUP BY o.id HAVING sum(l.quantity) >= 13 ORDER BY o.id DESC LIMIT 20; -- orders: bulky
SELECT o.id, sum(l.quantity * l.price_cents) v FROM orders o JOIN line_items l ON l.order_id = o.id WHERE o.created_at >= '2025-11-01' GROUP BY o.id ORDER BY v DESC, o.id LIMIT 20; -- orders: most valuable items
SELECT count(*) FROM orders o WHERE o.created_at >= '2025-11-01' AND o.total_cents < (SELECT sum(quantity * price_cents) FROM line_items l WHERE l.order_id = o.id); -- orders: discounted
SELECT o.id FROM orders o WHERE EXISTS (SELECT 1 FROM line_items l WHERE l.order_id = o.id AND l.product_id = 3) AND EXISTS (SELECT 1 FROM line_items l WHERE l.order_id = o.id AND l.product_id = 7) ORDER BY o.id DESC LIMIT 20; -- orders: with two products
SELECT o.id FROM orders o WHERE o.seller_id = 6 AND (o.status = 'held' OR EXISTS (SELECT 1 FROM returns r WHERE r.order_id = o.id AND r.reason = 'counterfeit')) ORDER BY o.created_at DESC LIMIT 20; -- orders: flagged of a seller
SELECT id FROM orders WHERE seller_id IN (1, 2, 3) AND status IN ('returned', 'cancelled') AND total_cents > 50000 AND created_at BETWEEN '2025-03-01' AND '2025-09-01' ORDER BY total_cents DESC, id LIMIT 50; -- orders: filter panel
SELECT id, status FROM orders WHERE seller_id = 2 ORDER BY CASE status WHEN 'held' THEN 0 WHEN 'pending' THEN 1 ELSE 2 END, created_at DESC LIMIT 30; -- orders: urgent first
SELECT id, status FROM orders WHERE seller_id = 1 ORDER BY status, created_at DESC LIMIT 30; -- orders: sorted by status
SELECT id FROM orders WHERE (total_cents, id) < (90000, 5) ORDER BY total_cents DESC, id DESC LIMIT 50; -- orders: keyset by amount
SELECT o.id, c.name, s.name FROM orders o JOIN customers c ON c.id = o.customer_id JOIN sellers s ON s.id = o.seller_id WHERE o.created_at >= '2025-12-01' ORDER BY o.total_cents DESC, o.id LIMIT 50; -- orders: largest of the month
SELECT o.id, c.name FROM orders o JOIN customers c ON c.id = o.customer_id ORDER BY o.created_at DESC LIMIT 50 OFFSET 10000; -- orders: page 201
SELECT id FROM orders WHERE coalesce(coupon, '') <> '' AND seller_id = 1 AND left(shipping_address, 2) = '77' ORDER BY id DESC LIMIT 50; -- orders: coupons in a district
SELECT * FROM orders WHERE seller_id = 2 AND created_at >= '2025-01-01' ORDER BY id; -- orders: export of a seller
SELECT l.order_id, l.line_number FROM line_items l JOIN products p ON p.id = l.product_id WHERE l.price_cents > p.price_cents + 19900 ORDER BY 1 DESC, 2 LIMIT 50; -- products: overcharged lines
SELECT p.id, (SELECT count(*) FROM line_items l WHERE l.product_id = p.id) FROM products p WHERE p.category = 'category 1' ORDER BY p.price_cents DESC, p.id LIMIT 24; -- products: category page with sales
SELECT min(price_cents), max(price_cents), sum(quantity) FROM line_items WHERE product_id IN (1, 2, 3); -- products: prices of bestsellers
SELECT c.country, sum(l.quantity) FROM line_items l JOIN orders o ON o.id = l.order_id JOIN customers c ON c.id = o.customer_id JOIN products p ON p.id = l.product_id WHERE p.category = 'category 30' GROUP BY 1 ORDER BY 1; -- products: a category by country
SELECT count(DISTINCT product_id) FROM line_items; -- products: sold at least once
SELECT p.category, count(DISTINCT o.id) FROM orders o JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id WHERE o.seller_id = 3 GROUP BY 1 ORDER BY 1; -- products: categories of a seller

-- Round 3
SELECT o.id, o.status FROM orders o WHERE o.customer_id = 0 AND o.status <> 'delivered' ORDER BY o.created_at DESC LIMIT 50 OFFSET 500; -- account: open orders, page 11
SELECT count(*) FROM orders WHERE customer_id = 0 AND status = 'returned'; -- account: returned count of the wholesaler
SELECT s.carrier, count(*) FROM shipments s WHERE s.order_id IN (SELECT id FROM orders WHERE customer_id = 1) GROUP BY 1 ORDER BY 1; -- account: carriers
SELECT DISTINCT l.product_id FROM line_items l JOIN orders o ON o.id = l.order_id WHERE o.customer_id = 0 ORDER BY 1 LIMIT 100; -- account: products of the wholesaler
SELECT o.id, o.total_cents - coalesce((SELECT sum(refund_cents) FROM returns r WHERE r.order_id = o.id), 0) FROM orders o WHERE o.customer_id = 2 AND o.created_at >= '2025-01-01' ORDER BY o.created_at; -- account: statement
SELECT o.id, t.n, t.v FROM orders o CROSS JOIN LATERAL (SELECT count(*) n, sum(quantity) v FROM line_items WHERE order_id = o.id) t WHERE o.customer_id = 1 ORDER BY t.v DESC, o.id LIMIT 10; -- account: biggest baskets
SELECT o.id FROM orders o JOIN customers c ON c.id = o.customer_id WHERE c.name ILIKE '%abcd%' ORDER BY o.id DESC LIMIT 50; -- search: orders by partial name
SELECT o.id FROM orders o JOIN customers c ON c.id = o.customer_id LEFT JOIN shipments s ON s.order_id = o.id WHERE c.email = 'c77@example.com' OR s.tracking_code = 'T' || md5('t5') ORDER BY o.created_at DESC LIMIT 20; -- search: email or tracking code
SELECT DISTINCT o.id, o.created_at FROM orders o JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id WHERE p.name ILIKE '%beef%' ORDER BY o.created_at DESC LIMIT 25; -- search: orders by product name
SELECT count(DISTINCT l.order_id) FROM line_items l JOIN products p ON p.id = l.product_id WHERE p.name ILIKE '%beef%'; -- search: count by product name
SELECT o.id FROM orders o WHERE o.seller_id = 1 AND o.id IN (SELECT l.order_id FROM line_items l JOIN products p ON p.id = l.product_id WHERE p.category = 'category 5') ORDER BY o.created_at DESC LIMIT 25 OFFSET 250; -- search: a seller's orders in a category
SELECT id FROM orders WHERE shipping_address LIKE '4242 %' AND created_at >= '2025-06-01' ORDER BY created_at DESC LIMIT 100; -- search: house number
SELECT id FROM orders WHERE total_cents = 31337 ORDER BY created_at DESC LIMIT 20; -- search: exact amount
SELECT id, created_at FROM orders WHERE coupon = 'SAVE29' AND status = 'cancelled' ORDER BY created_at DESC LIMIT 20; -- search: cancelled with a coupon
SELECT id FROM orders WHERE status = 'delivered' AND seller_id = 499 AND total_cents > 99000 ORDER BY id DESC LIMIT 20; -- search: three filters
SELECT id FROM orders WHERE customer_id = ANY (ARRAY(SELECT id FROM customers WHERE tier = 'gold')) ORDER BY created_at DESC LIMIT 100; -- search: array of customers
SELECT s.id FROM shipments s JOIN orders o ON o.id = s.order_id WHERE o.status = 'returned' AND s.carrier = 'usps' ORDER BY s.shipped_at DESC LIMIT 50; -- parcels: returned by a carrier
SELECT s.id FROM shipments s ORDER BY s.delivered_at DESC NULLS LAST, s.id LIMIT 20; -- parcels: last delivered
SELECT s.id FROM shipments s JOIN orders o ON o.id = s.order_id WHERE o.seller_id = 100 ORDER BY s.shipped_at DESC LIMIT 50; -- parcels: of a middle seller
SELECT carrier, date_trunc('month', shipped_at), count(*), count(delivered_at) FROM shipments GROUP BY 1, 2 ORDER BY 1, 2; -- parcels: monthly by carrier
SELECT carrier, round(100.0 * sum(CASE WHEN delivered_at <= shipped_at + interval '3 days' THEN 1 ELSE 0 END) / count(*), 1) FROM shipments WHERE shipped_at >= '2025-06-01' AND shipped_at < '2025-07-01' GROUP BY 1 ORDER BY 1; -- parcels: punctuality of a month
SELECT delivered_at::date - shipped_at::date, count(*) FROM shipments WHERE delivered_at IS NOT NULL GROUP BY 1 ORDER BY 1; -- parcels: days in transit
SELECT round(avg(extract(epoch FROM delivered_at - shipped_at) / 3600), 3) FROM shipments WHERE carrier = 'dhl' AND shipped_at >= '2025-01-01'; -- parcels: mean hours
SELECT o.seller_id, count(*) FROM shipments s JOIN orders o ON o.id = s.order_id WHERE s.shipped_at >= '2025-11-01' AND s.delivered_at > s.shipped_at + interval '4 days' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10; -- parcels: late by seller
SELECT count(*) FROM shipments s JOIN orders o ON o.id = s.order_id WHERE o.status = 'cancelled'; -- parcels: of cancelled orders
SELECT count(*) FROM returns r WHERE NOT EXISTS (SELECT 1 FROM shipments s WHERE s.order_id = r.order_id); -- parcels: returned but never shipped
SELECT created_at::date, count(*), count(DISTINCT customer_id), sum(total_cents) FROM orders WHERE created_at >= '2025-11-18' GROUP BY 1 ORDER BY 1; -- finance: last 30 days
SELECT created_at::date, sum(total_cents) FROM orders GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10; -- finance: best days
SELECT extract(year FROM created_at), extract(quarter FROM created_at), sum(total_cents) / 100.0 FROM orders WHERE status IN ('delivered', 'shipped') GROUP BY 1, 2 ORDER BY 1, 2; -- finance: quarters
SELECT seller_id, date_trunc('month', created_at), sum(total_cents) FROM orders WHERE created_at >= '2025-07-01' GROUP BY 1, 2 ORDER BY 1, 2; -- finance: seller payouts
SELECT sum(total_cents * 0.029 + 30) FROM orders WHERE created_at >= '2025-10-01'; -- finance: card fees
SELECT o.seller_id, sum(o.total_cents) - coalesce(sum(r.refund_cents), 0) FROM orders o LEFT JOIN returns r ON r.order_id = o.id WHERE o.created_at >= '2025-09-01' AND o.created_at < '2025-10-01' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20; -- finance: net revenue of a month
SELECT d, (SELECT count(*) FROM orders WHERE created_at >= d AND created_at < d + interval '1 day'), (SELECT sum(refund_cents) FROM returns WHERE requested_at >= d AND requested_at < d + interval '1 day') FROM generate_series(timestamptz '2025-11-01', '2025-11-30', '1 day') d ORDER BY 1; -- finance: calendar by subqueries
SELECT d, sum(o.total_cents) FROM generate_series(date '2025-11-01', date '2025-11-14', interval '1 day') d LEFT JOIN orders o ON o.created_at::date = d::date GROUP BY 1 ORDER BY 1; -- finance: calendar by cast
SELECT m, sum(v) FROM (SELECT date_trunc('month', created_at) m, total_cents v FROM orders WHERE created_at >= '2025-06-01' UNION ALL SELECT date_trunc('month', requested_at), -refund_cents FROM returns WHERE requested_at >= '2025-06-01') t GROUP BY 1 ORDER BY 1; -- finance: ledger by month
SELECT total_cents / 10000, count(*) FROM orders WHERE created_at >= '2025-01-01' GROUP BY 1 ORDER BY 1; -- finance: price bands
SELECT count(*) FROM orders WHERE total_cents > (SELECT avg(total_cents) FROM orders); -- finance: above the mean
WITH a AS (SELECT seller_id, sum(total_cents) v FROM orders WHERE created_at >= '2025-11-01' AND created_at < '2025-12-01' GROUP BY 1), b AS (SELECT seller_id, sum(total_cents) v FROM orders WHERE created_at >= '2024-11-01' AND created_at < '2024-12-01' GROUP BY 1) SELECT seller_id, a.v - b.v FROM a JOIN b USING (seller_id) ORDER BY 2 DESC, 1 LIMIT 10; -- finance: growth in a year
SELECT coalesce(coupon, 'none'), count(*), round(avg(total_cents), 2) FROM orders GROUP BY 1 ORDER BY 1; -- finance: all coupons
SELECT o.id, o.total_cents, sum(l.quantity * l.price_cents) FROM orders o JOIN line_items l ON l.order_id = o.id WHERE o.id BETWEEN 500000 AND 600000 GROUP BY o.id HAVING o.total_cents = sum(l.quantity * l.price_cents) ORDER BY 1; -- finance: reconciliation
SELECT p.id, p.name, sum(l.quantity) FROM orders o JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id WHERE o.created_at >= '2025-09-01' AND o.status <> 'cancelled' GROUP BY p.id, p.name ORDER BY 3 DESC, 1 LIMIT 20; -- stock: bestsellers of the season
SELECT l.product_id, sum(l.quantity) FROM line_items l WHERE l.order_id IN (SELECT id FROM orders WHERE status = 'pending') GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 50; -- stock: reserved units
SELECT p.id, (SELECT max(o.created_at) FROM line_items l JOIN orders o ON o.id = l.order_id WHERE l.product_id = p.id) FROM products p WHERE p.id BETWEEN 500 AND 549 ORDER BY 1; -- stock: last sale of 50 products
SELECT count(*) FROM products p WHERE NOT EXISTS (SELECT 1 FROM line_items l JOIN orders o ON o.id = l.order_id WHERE l.product_id = p.id AND o.created_at >= '2025-12-01'); -- stock: idle products
SELECT p.category, count(*), count(r.id) FROM orders o JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id LEFT JOIN returns r ON r.order_id = l.order_id AND r.line_number = l.line_number WHERE o.created_at >= '2025-10-01' AND o.created_at < '2025-11-01' GROUP BY 1 ORDER BY 1; -- stock: return rate by category
SELECT quantity, count(*), round(avg(price_cents)) FROM line_items GROUP BY 1 ORDER BY 1; -- stock: quantities
SELECT order_id, line_number FROM line_items ORDER BY quantity * price_cents DESC, order_id, line_number LIMIT 20; -- stock: dearest lines
SELECT o.seller_id, sum(l.quantity) FROM line_items l JOIN orders o ON o.id = l.order_id WHERE l.product_id BETWEEN 1000 AND 1100 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10; -- stock: sellers of a product range
SELECT p.id, t.n FROM products p LEFT JOIN (SELECT product_id, count(*) n FROM line_items GROUP BY 1) t ON t.product_id = p.id ORDER BY p.name, p.id LIMIT 50; -- stock: list with counts
SELECT o.created_at, l.quantity, c.email FROM line_items l JOIN orders o ON o.id = l.order_id JOIN customers c ON c.id = o.customer_id WHERE l.product_id = 40 ORDER BY o.created_at DESC, l.line_number LIMIT 100; -- stock: sales history of a product
SELECT n, count(*) FROM (SELECT count(*) n FROM orders WHERE created_at >= '2025-09-01' GROUP BY customer_id) t GROUP BY 1 ORDER BY 1; -- people: orders per customer
SELECT customer_id, max(created_at), count(*), sum(total_cents) FROM orders WHERE status <> 'cancelled' GROUP BY 1 ORDER BY 1; -- people: recency, frequency and value
SELECT c.id, c.name, sum(o.total_cents) FROM customers c JOIN orders o ON o.customer_id = c.id WHERE c.country = 'FR' GROUP BY c.id, c.name ORDER BY 3 DESC, 1 LIMIT 20; -- people: best of a country
SELECT c.country, count(DISTINCT o.customer_id) FROM orders o JOIN customers c ON c.id = o.customer_id WHERE o.seller_id = 1 GROUP BY 1 ORDER BY 1; -- people: reach of the largest seller
SELECT c.id FROM customers c LEFT JOIN orders o ON o.customer_id = c.id WHERE o.id IS NULL ORDER BY c.joined_at DESC LIMIT 50; -- people: without orders
SELECT c.id FROM customers c WHERE EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.id AND o.created_at < '2024-02-01') AND NOT EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.id AND o.created_at >= '2025-12-01') ORDER BY c.id LIMIT 100; -- people: early and now absent
SELECT customer_id, seller_id, count(*) FROM orders WHERE created_at >= '2025-06-01' GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20; -- people: loyal pairs
SELECT customer_id, count(DISTINCT seller_id) FROM orders GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20; -- people: most sellers
SELECT a.id, b.id FROM orders a JOIN orders b ON b.customer_id = a.customer_id AND b.created_at > a.created_at AND b.created_at < a.created_at + interval '10 minutes' WHERE a.created_at >= '2025-12-01' ORDER BY 1, 2; -- people: quick repeats
SELECT o.customer_id, count(*) FILTER (WHERE o.status = 'returned') * 100 / count(*) FROM orders o JOIN customers c ON c.id = o.customer_id WHERE c.tier = 'gold' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10; -- people: return rate of gold customers
SELECT s.name, c.country, count(*) FROM orders o JOIN sellers s ON s.id = o.seller_id JOIN customers c ON c.id = o.customer_id WHERE s.region = 'west' AND o.created_at >= '2025-10-01' GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20; -- people: markets of a region
SELECT o.id, o.created_at, c.email, p.sku, l.quantity FROM orders o JOIN customers c ON c.id = o.customer_id JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id WHERE o.created_at >= '2025-12-01' AND o.created_at < '2025-12-08' ORDER BY o.id, l.line_number; -- people: weekly export

-- Round 4
SELECT o.id, o.created_at, o.status, (SELECT count(*) FROM line_items l WHERE l.order_id = o.id), EXISTS (SELECT 1 FROM returns r WHERE r.order_id = o.id) FROM orders o WHERE o.customer_id = 4411 ORDER BY o.created_at DESC, o.id DESC LIMIT 15; -- history with item counts and return flags
SELECT o.id, o.total_cents FROM orders o WHERE o.customer_id = 0 AND o.status <> 'cancelled' AND (o.created_at, o.id) < ('2025-02-01', 1100000) ORDER BY o.created_at DESC, o.id DESC LIMIT 50; -- wholesaler: keyset without cancellations
SELECT count(*) FROM (SELECT DISTINCT o.id FROM orders o JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id WHERE o.customer_id = 12 AND p.category = 'category 9') d; -- count of a customer's orders in a category
SELECT o.id, s.tracking_code FROM orders o LEFT JOIN shipments s ON s.order_id = o.id WHERE o.seller_id = 77 AND (s.id IS NULL OR s.delivered_at IS NULL) ORDER BY o.created_at DESC LIMIT 30; -- seller: orders not yet received
SELECT o.id FROM orders o JOIN customers c ON c.id = o.customer_id WHERE c.email = 'c815@example.com' OR o.id = 815 ORDER BY o.id DESC LIMIT 20; -- search box: address or number
SELECT o.id, c.name FROM orders o JOIN customers c ON c.id = o.customer_id WHERE c.name ILIKE '%a1b%' ORDER BY o.created_at DESC LIMIT 20; -- search box: part of a name
SELECT id, name FROM products WHERE name ILIKE '%ff0%' AND price_cents BETWEEN 1000 AND 9000 ORDER BY price_cents, id LIMIT 24 OFFSET 24; -- catalog search, second page
SELECT category, count(*), min(price_cents), max(price_cents) FROM products WHERE name LIKE '%ab%' GROUP BY category ORDER BY 2 DESC, 1; -- catalog search facets
SELECT status, count(*) FROM orders WHERE seller_id = 3 AND created_at >= '2025-09-01' GROUP BY status ORDER BY status; -- seller: tab counts since September
SELECT created_at::date, count(*), sum(total_cents) FILTER (WHERE status <> 'cancelled') FROM orders WHERE created_at >= '2025-10-01' AND created_at < '2025-12-01' GROUP BY 1 ORDER BY 1; -- net sales chart of two months
SELECT d::date, (SELECT count(*) FROM returns r WHERE r.requested_at >= d AND r.requested_at < d + interval '1 day') FROM generate_series(timestamptz '2025-05-01', '2025-06-30', interval '1 day') d ORDER BY 1; -- returns chart without gaps
SELECT extract(isodow FROM created_at), extract(hour FROM created_at), count(*) FROM orders WHERE created_at >= '2025-07-01' AND created_at < '2025-10-01' GROUP BY 1, 2 ORDER BY 1, 2; -- heat map of a quarter
SELECT c.country, c.tier, count(*), round(avg(o.total_cents)) FROM orders o JOIN customers c ON c.id = o.customer_id WHERE o.created_at >= '2025-03-01' AND o.created_at < '2025-04-01' GROUP BY ROLLUP (c.country, c.tier) ORDER BY 1, 2; -- March by country and tier with subtotals
SELECT s.region, r.reason, count(*), sum(r.refund_cents) FROM returns r JOIN orders o ON o.id = r.order_id JOIN sellers s ON s.id = o.seller_id WHERE r.requested_at >= '2025-01-01' GROUP BY 1, 2 ORDER BY 1, 2; -- refunds of the year by region and reason
SELECT carrier, percentile_cont(0.9) WITHIN GROUP (ORDER BY extract(epoch FROM delivered_at - shipped_at)) FROM shipments WHERE shipped_at >= '2025-08-01' AND shipped_at < '2025-08-15' AND delivered_at IS NOT NULL GROUP BY carrier ORDER BY carrier; -- ninetieth percentile of transit time
SELECT carrier, count(*) FILTER (WHERE delivered_at > shipped_at + interval '5 days') * 100 / count(*) FROM shipments WHERE shipped_at >= '2025-06-01' GROUP BY carrier ORDER BY carrier; -- late share of each carrier since June
SELECT s.id, s.tracking_code, o.customer_id FROM shipments s JOIN orders o ON o.id = s.order_id WHERE s.carrier IN ('dhl', 'gls') AND s.shipped_at < '2025-11-01' AND o.total_cents > 80000 ORDER BY s.shipped_at DESC LIMIT 40; -- insured parcels of two carriers
SELECT DISTINCT ON (o.customer_id) o.customer_id, o.id, o.total_cents FROM orders o JOIN customers c ON c.id = o.customer_id WHERE c.tier = 'gold' AND c.country = 'DE' ORDER BY o.customer_id, o.total_cents DESC, o.id; -- largest order of each German gold customer
SELECT * FROM (SELECT seller_id, id, row_number() OVER (PARTITION BY seller_id ORDER BY total_cents DESC, id) n FROM orders WHERE created_at >= '2025-11-10' AND created_at < '2025-11-17') t WHERE n <= 2 ORDER BY seller_id, n; -- two largest orders of each seller in a week
SELECT s.id, x.id FROM sellers s CROSS JOIN LATERAL (SELECT id FROM orders o WHERE o.seller_id = s.id AND o.status = 'cancelled' ORDER BY created_at DESC LIMIT 2) x WHERE s.region = 'west' ORDER BY 1, 2; -- latest cancellations of western sellers
WITH m AS (SELECT date_trunc('week', created_at) w, sum(total_cents) t FROM orders WHERE seller_id = 2 GROUP BY 1) SELECT w, t, round(avg(t) OVER (ORDER BY w ROWS 3 PRECEDING)) FROM m ORDER BY w; -- seller: four-week moving average
SELECT customer_id, count(*) FROM orders WHERE status = 'returned' AND created_at >= '2025-06-01' GROUP BY customer_id HAVING count(*) >= 6 ORDER BY 2 DESC, 1 LIMIT 100; -- frequent returners since June
SELECT c.id, c.email FROM customers c WHERE c.country = 'JP' AND EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.id AND o.created_at < '2025-01-01') AND NOT EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.id AND o.created_at >= '2025-11-15') ORDER BY c.id; -- lapsed customers in Japan
SELECT count(*) FROM customers WHERE id IN (SELECT customer_id FROM orders WHERE coupon = 'SAVE11'); -- reach of one coupon
SELECT coupon, count(DISTINCT customer_id), sum(total_cents) FROM orders WHERE coupon IS NOT NULL AND created_at >= '2025-10-01' GROUP BY coupon ORDER BY coupon; -- coupon results of the quarter
SELECT p.id, p.name, sum(l.quantity) FROM orders o JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id WHERE o.seller_id = 9 AND o.created_at >= '2025-01-01' GROUP BY p.id ORDER BY 3 DESC, 1 LIMIT 10; -- seller: top products of the year
SELECT p.category, sum(l.quantity * l.price_cents) FROM orders o JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id WHERE o.created_at >= '2025-11-24' AND o.created_at < '2025-12-02' GROUP BY 1 ORDER BY 2 DESC; -- categories in the sale week
SELECT b.product_id, count(*) FROM line_items a JOIN line_items b ON b.order_id = a.order_id AND b.product_id <> a.product_id WHERE a.product_id = 60 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 6; -- recommendations for product 60
SELECT date_trunc('month', o.created_at), sum(l.quantity) FROM line_items l JOIN orders o ON o.id = l.order_id JOIN products p ON p.id = l.product_id WHERE p.sku = 'SKU-1000015' GROUP BY 1 ORDER BY 1; -- monthly units of one SKU
SELECT DISTINCT c.email FROM line_items l JOIN orders o ON o.id = l.order_id JOIN customers c ON c.id = o.customer_id WHERE l.product_id IN (700, 701, 702) AND o.created_at >= '2025-04-01' ORDER BY 1; -- recall list of three products
SELECT l.product_id, sum(l.quantity) FROM orders o JOIN line_items l ON l.order_id = o.id WHERE o.status IN ('pending', 'held') GROUP BY 1 HAVING sum(l.quantity) > 8 ORDER BY 1; -- reserved stock
SELECT p.category, count(*) FROM returns r JOIN line_items l USING (order_id, line_number) JOIN products p ON p.id = l.product_id WHERE r.reason = 'damaged' AND r.requested_at >= '2025-07-01' GROUP BY 1 ORDER BY 2 DESC, 1; -- damage by category since July
SELECT r.id, c.name, p.name FROM returns r JOIN orders o ON o.id = r.order_id JOIN customers c ON c.id = o.customer_id JOIN line_items l ON l.order_id = r.order_id AND l.line_number = r.line_number JOIN products p ON p.id = l.product_id WHERE c.country = 'FR' AND r.reason = 'size' ORDER BY r.requested_at DESC LIMIT 25 OFFSET 50; -- French size returns, third page
SELECT r.id FROM returns r JOIN orders o ON o.id = r.order_id WHERE o.seller_id = 333 ORDER BY r.requested_at DESC LIMIT 20; -- returns of a small seller, first page
(SELECT 'order', id, created_at FROM orders WHERE customer_id = 903) UNION ALL (SELECT 'delivery', s.id, s.delivered_at FROM shipments s JOIN orders o ON o.id = s.order_id WHERE o.customer_id = 903 AND s.delivered_at IS NOT NULL) ORDER BY 3 DESC, 1, 2 LIMIT 30; -- notifications of a customer
SELECT customer_id FROM orders WHERE seller_id = 40 INTERSECT SELECT customer_id FROM orders WHERE seller_id = 41 ORDER BY 1; -- customers of both of two sellers
SELECT count(*) FROM (SELECT customer_id FROM orders WHERE created_at >= '2025-09-01' AND created_at < '2025-10-01' EXCEPT SELECT customer_id FROM orders WHERE created_at >= '2025-10-01' AND created_at < '2025-11-01') t; -- September buyers lost in October
SELECT n / 10 * 10, count(*) FROM (SELECT count(*) n FROM orders WHERE created_at >= '2025-01-01' GROUP BY customer_id) t GROUP BY 1 ORDER BY 1; -- histogram of yearly order counts
SELECT c.id, c.name, coalesce(sum(o.total_cents), 0) FROM customers c LEFT JOIN orders o ON o.customer_id = c.id AND o.created_at >= '2025-11-01' GROUP BY c.id ORDER BY c.name, c.id LIMIT 50; -- customer directory with recent spend
SELECT s.id, s.name, count(o.id) FROM sellers s LEFT JOIN orders o ON o.seller_id = s.id AND o.status = 'pending' GROUP BY s.id ORDER BY 3 DESC, 1 LIMIT 20; -- sellers by pending orders
SELECT s.id, (SELECT max(created_at) FROM orders o WHERE o.seller_id = s.id) m FROM sellers s ORDER BY m, s.id LIMIT 10; -- sellers with the oldest last order
SELECT count(*), sum(total_cents) FROM orders WHERE status NOT IN ('delivered', 'returned', 'cancelled'); -- value of unfinished orders
SELECT id FROM orders WHERE (NULL::text IS NULL OR status = NULL) AND (19 IS NULL OR seller_id = 19) AND total_cents >= 90000 ORDER BY id DESC LIMIT 25; -- filter form: seller and minimum total
SELECT id, total_cents FROM orders WHERE created_at >= '2025-02-01' AND created_at < '2025-03-01' AND status = 'delivered' ORDER BY total_cents DESC, id LIMIT 25 OFFSET 100; -- February by total, fifth page
SELECT id, status FROM orders WHERE status = 'delivered' ORDER BY created_at DESC LIMIT 50 OFFSET 20000; -- delivered orders, page 401
SELECT id, count(*) OVER () FROM orders WHERE seller_id = 120 AND status = 'delivered' ORDER BY created_at DESC LIMIT 20; -- seller: page with its total count
SELECT id FROM orders WHERE shipping_address LIKE '4242 %' AND created_at >= '2025-06-01' ORDER BY created_at DESC LIMIT 10; -- orders to a house number
SELECT o.id FROM orders o WHERE o.created_at >= '2025-10-01' AND o.created_at < '2025-11-01' AND o.status <> 'cancelled' AND NOT EXISTS (SELECT 1 FROM shipments s WHERE s.order_id = o.id) ORDER BY o.id; -- October orders without a parcel
SELECT o.id, o.total_cents, sum(l.quantity * l.price_cents) FROM orders o JOIN line_items l ON l.order_id = o.id WHERE o.created_at::date = '2025-05-05' GROUP BY o.id HAVING sum(l.quantity * l.price_cents) > 20 * o.total_cents ORDER BY o.id; -- underpaid orders of one day
SELECT a.id, b.id FROM orders a JOIN orders b ON b.customer_id = a.customer_id AND b.created_at > a.created_at AND b.created_at < a.created_at + interval '10 minutes' WHERE a.created_at >= '2025-12-01' AND a.created_at < '2025-12-04' ORDER BY 1, 2; -- repeated checkouts in three days
SELECT round(avg(extract(epoch FROM g))) FROM (SELECT created_at - lag(created_at) OVER (PARTITION BY customer_id ORDER BY created_at) g FROM orders WHERE customer_id BETWEEN 2000 AND 2999) t; -- mean interval between orders of a segment
SELECT date_trunc('quarter', c.joined_at), count(DISTINCT o.customer_id), count(*) FROM customers c JOIN orders o ON o.customer_id = c.id WHERE o.created_at >= '2025-11-01' GROUP BY 1 ORDER BY 1; -- recent activity by signup quarter
WITH t AS (SELECT seller_id, sum(total_cents) v FROM orders WHERE created_at >= '2025-04-01' AND created_at < '2025-07-01' GROUP BY 1) SELECT s.region, s.name, rank() OVER (PARTITION BY s.region ORDER BY v DESC) FROM t JOIN sellers s ON s.id = t.seller_id ORDER BY 1, 3, 2; -- regional ranks in the second quarter
SELECT coalesce(a.d, b.d), a.n, b.n FROM (SELECT created_at::date d, count(*) n FROM orders WHERE status = 'held' GROUP BY 1) a FULL JOIN (SELECT requested_at::date d, count(*) n FROM returns WHERE reason = 'counterfeit' GROUP BY 1) b ON a.d = b.d ORDER BY 1; -- holds beside counterfeit claims
SELECT to_char(requested_at, 'YYYY-MM'), sum(refund_cents) FROM returns GROUP BY 1 ORDER BY 1; -- refunds by formatted month
SELECT o.id, string_agg(p.sku, ',' ORDER BY l.line_number) FROM orders o JOIN line_items l ON l.order_id = o.id JOIN products p ON p.id = l.product_id WHERE o.status = 'pending' AND o.seller_id = 1 GROUP BY o.id ORDER BY o.id LIMIT 100; -- packing slips of the largest seller
SELECT (SELECT count(*) FROM orders WHERE created_at >= '2025-12-17'), (SELECT count(*) FROM orders WHERE status = 'shipped'), (SELECT sum(refund_cents) FROM returns WHERE requested_at >= '2025-12-01'), (SELECT count(*) FROM customers WHERE tier = 'gold'); -- four tiles of the home page
SELECT CASE WHEN total_cents < 5000 THEN 'small' WHEN total_cents < 50000 THEN 'medium' ELSE 'large' END, count(*), count(coupon) FROM orders GROUP BY 1 ORDER BY 1; -- coupon use by order size
SELECT s.carrier, count(*) FROM orders o JOIN shipments s ON s.order_id = o.id WHERE o.customer_id = 0 AND o.created_at >= '2025-01-01' GROUP BY 1 ORDER BY 1; -- wholesaler: carriers of the year
SELECT p.id FROM products p WHERE p.category = 'category 31' AND p.id NOT IN (SELECT l.product_id FROM line_items l JOIN orders o ON o.id = l.order_id WHERE o.customer_id = 55) ORDER BY p.price_cents DESC, p.id LIMIT 12; -- suggestions that a customer has not bought
