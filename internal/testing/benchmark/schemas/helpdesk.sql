-- A help desk with tenants of very unequal size: nearly all tickets are closed, and a few tags are on most of them.
CREATE TABLE tenants (id int PRIMARY KEY, name text NOT NULL UNIQUE, tier text NOT NULL);
CREATE TABLE staff (id int PRIMARY KEY, tenant_id int NOT NULL, name text NOT NULL);
CREATE INDEX ON staff (tenant_id);
CREATE TABLE tags (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE tickets (
    id bigint PRIMARY KEY, tenant_id int NOT NULL, requester_email text NOT NULL, agent_id int, status text NOT NULL, priority int NOT NULL,
    created_at timestamptz NOT NULL, minutes_spent int NOT NULL, subject text NOT NULL);
CREATE INDEX ON tickets (tenant_id, created_at DESC);
CREATE INDEX ON tickets (status, priority);
CREATE INDEX ON tickets (agent_id);
CREATE INDEX ON tickets (requester_email);
CREATE INDEX ON tickets (created_at);
CREATE TABLE ticket_tags (ticket_id bigint, tag_id int, PRIMARY KEY (ticket_id, tag_id));
CREATE INDEX ON ticket_tags (tag_id);
INSERT INTO tenants SELECT i, 'tenant-' || i, CASE WHEN i % 25 = 3 THEN 'enterprise' ELSE 'basic' END FROM generate_series(0, 299) i;
INSERT INTO staff SELECT i, i / 10, 'Agent ' || i FROM generate_series(0, 2999) i;
INSERT INTO tags SELECT i, 'tag-' || i FROM generate_series(0, 199) i;
INSERT INTO tickets SELECT i, t, 'customer' || i * 31 % 60013 || '@example.com', CASE WHEN i % 53 > 0 THEN t * 10 + i % 10 END,
    CASE WHEN i % 101 = 0 THEN 'open' WHEN i % 499 = 1 THEN 'escalated' ELSE 'closed' END, i * 7 % 11 / 3,
    timestamptz '2025-01-01 00:00+00' + i * interval '100 seconds', i * 13 % 240, 'Ticket ' || md5('s' || i)
    FROM (SELECT i, floor(300 * power((i * 7919::bigint % 300007) / 300007.0::float8, 3))::int t FROM generate_series(0, 299999) i) s;
INSERT INTO ticket_tags SELECT i / 2, i % 2 * 100 + floor(100 * power((i * 104729::bigint % 400009) / 400009.0::float8, 4)) FROM generate_series(0, 399999) i;

-- page by offset: SELECT tenant_id, id % 10 * 25 FROM tickets WHERE id % 61 = 0
SELECT t.id, t.subject, a.name FROM tickets t LEFT JOIN staff a ON a.id = t.agent_id WHERE t.tenant_id = $1 ORDER BY t.created_at DESC LIMIT 25 OFFSET $2;

-- tenant by name: SELECT name FROM tenants
SELECT t.id, t.subject FROM tickets t JOIN tenants n ON n.id = t.tenant_id WHERE n.name = $1 ORDER BY t.created_at DESC LIMIT 25;

-- tickets of a requester: SELECT tenant_id, requester_email FROM tickets WHERE id % 61 = 0
SELECT id, subject FROM tickets WHERE tenant_id = $1 AND requester_email = $2 ORDER BY created_at DESC LIMIT 10;

-- closed by an agent: SELECT id FROM staff
SELECT id, subject FROM tickets WHERE status = 'closed' AND priority = 3 AND agent_id = $1 ORDER BY id DESC LIMIT 10;

-- escalated of a tenant: SELECT tenant_id FROM tickets WHERE id % 61 = 0
SELECT id, subject FROM tickets WHERE tenant_id = $1 AND status = 'escalated' ORDER BY created_at DESC LIMIT 20;

-- newest escalated: SELECT i FROM generate_series(10, 19) i
SELECT id, subject FROM tickets WHERE status = 'escalated' ORDER BY created_at DESC LIMIT $1;

-- newest closed: SELECT i FROM generate_series(10, 19) i
SELECT id, subject FROM tickets WHERE status = 'closed' ORDER BY created_at DESC LIMIT $1;

-- newest of a status: SELECT s, i FROM unnest(ARRAY['open', 'closed', 'escalated']) s, generate_series(0, 3) i
SELECT id, subject FROM tickets WHERE status = $1 AND priority >= $2 ORDER BY created_at DESC LIMIT 20;

-- unassigned queue: SELECT i FROM generate_series(10, 19) i
SELECT id, subject FROM tickets WHERE agent_id IS NULL AND status IN ('open', 'escalated') ORDER BY priority DESC, id LIMIT $1;

-- tickets with a tag: SELECT name FROM tags
SELECT t.id, t.subject FROM tickets t JOIN ticket_tags x ON x.ticket_id = t.id JOIN tags g ON g.id = x.tag_id WHERE g.name = $1 ORDER BY t.id DESC LIMIT 20;

-- page with tags: SELECT id FROM tenants
SELECT t.id, (SELECT array_agg(g.name) FROM ticket_tags x JOIN tags g ON g.id = x.tag_id WHERE x.ticket_id = t.id AND x.tag_id < 100)
FROM tickets t WHERE t.tenant_id = $1 AND t.created_at < '2025-08-01' ORDER BY t.created_at DESC LIMIT 25;

-- newest of a tier: SELECT i FROM generate_series(10, 19) i
SELECT t.id, n.name FROM tickets t JOIN tenants n ON n.id = t.tenant_id WHERE n.tier = 'enterprise' ORDER BY t.created_at DESC LIMIT $1;

-- workload of agents: SELECT id FROM tenants WHERE id > 20
SELECT a.name, count(t.id), sum(t.minutes_spent) FROM staff a LEFT JOIN tickets t ON t.agent_id = a.id WHERE a.tenant_id = $1 GROUP BY a.id ORDER BY a.id;

-- tickets of a week: SELECT timestamptz '2025-01-01 00:00+00' + i * interval '1 day' FROM generate_series(0, 299) i
SELECT status, count(*), avg(minutes_spent) FROM tickets WHERE created_at >= $1 AND created_at < $1 + interval '7 days' GROUP BY status ORDER BY status;

-- totals by status: SELECT
SELECT status, count(*), sum(minutes_spent), max(created_at) FROM tickets GROUP BY status ORDER BY status;

-- totals by tier: SELECT
SELECT n.tier, count(*), sum(t.minutes_spent) FROM tickets t JOIN tenants n ON n.id = t.tenant_id GROUP BY 1 ORDER BY 1;
