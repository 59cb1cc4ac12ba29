-- An issue tracker: uuid and text keys, nullable references, left joins and a many-to-many table.
CREATE TABLE accounts (id uuid PRIMARY KEY, email text NOT NULL UNIQUE, handle varchar(40) NOT NULL UNIQUE, full_name text NOT NULL, is_active bool NOT NULL);
CREATE TABLE projects (slug text PRIMARY KEY, title text NOT NULL, owner_id uuid NOT NULL);
CREATE TABLE labels (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE issues (
    id uuid PRIMARY KEY, project text NOT NULL, number int NOT NULL, title text NOT NULL, state text NOT NULL,
    author_id uuid NOT NULL, assignee_id uuid, updated_at timestamptz NOT NULL, UNIQUE (project, number));
CREATE INDEX ON issues (project, state, updated_at DESC);
CREATE INDEX ON issues (assignee_id);
CREATE INDEX ON issues (author_id);
CREATE TABLE comments (id uuid PRIMARY KEY, issue_id uuid NOT NULL, author_id uuid NOT NULL, created_at timestamptz NOT NULL, body text NOT NULL);
CREATE INDEX ON comments (issue_id, created_at);
CREATE TABLE issue_labels (issue_id uuid, label_id int, PRIMARY KEY (issue_id, label_id));
INSERT INTO accounts SELECT md5('a' || i)::uuid, 'user' || i || '@example.com', left(md5('h' || i), 12), 'User ' || i, i % 10 > 0 FROM generate_series(0, 19999) i;
INSERT INTO projects SELECT 'project-' || i, 'Project ' || i, md5('a' || i * 7)::uuid FROM generate_series(0, 499) i;
INSERT INTO labels SELECT i, 'label ' || i FROM generate_series(0, 49) i;
INSERT INTO issues SELECT md5('i' || i)::uuid, 'project-' || i % 500, i / 500, 'Issue ' || md5('t' || i),
    CASE WHEN i % 7 < 2 THEN 'open' WHEN i % 7 = 2 THEN 'review' ELSE 'closed' END, md5('a' || i * 31 % 19997)::uuid,
    CASE WHEN i % 3 > 0 THEN md5('a' || i * 17 % 4999)::uuid END, timestamptz '2026-01-01 00:00+00' + (i * 7919::bigint % 200003) * interval '1 minute'
    FROM generate_series(0, 199999) i;
INSERT INTO comments SELECT md5('c' || i)::uuid, md5('i' || i % 50000)::uuid, md5('a' || i * 13 % 19997)::uuid,
    timestamptz '2026-01-01 00:00+00' + i * interval '1 second', repeat(md5('b' || i), 4) FROM generate_series(0, 299999) i;
INSERT INTO issue_labels SELECT md5('i' || i / 2)::uuid, (i / 2 * 3 + i % 2 * 7) % 50 FROM generate_series(0, 299999) i;

-- account by email: SELECT email FROM accounts
SELECT * FROM accounts WHERE email = $1;

-- handle prefix: SELECT left(handle, 3) || '%' FROM accounts
SELECT handle, full_name FROM accounts WHERE handle LIKE $1 ORDER BY handle LIMIT 10;

-- issue with its people: SELECT project, number FROM issues
SELECT i.*, p.title, a.full_name, b.full_name FROM issues i JOIN projects p ON p.slug = i.project
JOIN accounts a ON a.id = i.author_id LEFT JOIN accounts b ON b.id = i.assignee_id WHERE i.project = $1 AND i.number = $2;

-- issue list: SELECT slug FROM projects
SELECT i.number, i.title, a.handle, b.handle, (SELECT count(*) FROM comments c WHERE c.issue_id = i.id)
FROM issues i JOIN accounts a ON a.id = i.author_id LEFT JOIN accounts b ON b.id = i.assignee_id
WHERE i.project = $1 AND i.state IN ('open', 'review') ORDER BY i.updated_at DESC LIMIT 25;

-- comment thread: SELECT issue_id FROM comments
SELECT c.body, c.created_at, a.handle FROM comments c LEFT JOIN accounts a ON a.id = c.author_id AND a.is_active
WHERE c.issue_id = $1 ORDER BY c.created_at;

-- issues with a label: SELECT slug, 'label ' || length(title) FROM projects
SELECT i.number, i.title FROM issues i WHERE i.project = $1 AND i.state = 'open'
AND EXISTS (SELECT 1 FROM issue_labels il JOIN labels l ON l.id = il.label_id WHERE il.issue_id = i.id AND l.name = $2)
ORDER BY i.updated_at DESC LIMIT 20;

-- labels of a page: SELECT array_agg(id) FROM issues WHERE number < 100 GROUP BY project, number / 25
SELECT il.issue_id, l.name FROM issue_labels il JOIN labels l ON l.id = il.label_id WHERE il.issue_id = ANY ($1) ORDER BY 1, 2;

-- authored or assigned: SELECT id FROM accounts
SELECT project, number, title FROM issues WHERE (author_id = $1 OR assignee_id = $1) AND state <> 'closed' ORDER BY updated_at DESC LIMIT 20;

-- issues without comments: SELECT slug FROM projects
SELECT i.number FROM issues i LEFT JOIN comments c ON c.issue_id = i.id WHERE i.project = $1 AND i.state = 'review' AND c.id IS NULL ORDER BY 1;

-- first issues by title: SELECT slug FROM projects
SELECT i.title, a.handle FROM issues i JOIN accounts a ON a.id = i.author_id WHERE i.project = $1 AND i.state = 'open' ORDER BY i.title LIMIT 10;

-- feed of several projects: SELECT 'Project ' || i FROM generate_series(10, 49) i
SELECT i.project, i.number, i.title FROM projects p JOIN issues i ON i.project = p.slug
WHERE p.title LIKE $1 || '%' AND i.state = 'closed' ORDER BY i.updated_at DESC LIMIT 20;

-- counts by state: SELECT slug FROM projects
SELECT state, count(*) FROM issues WHERE project = $1 GROUP BY state ORDER BY state;
