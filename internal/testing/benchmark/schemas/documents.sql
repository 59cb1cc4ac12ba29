-- A document store: random UUID keys, incompressible text, and attachments of 1 MB.
CREATE TABLE workspaces (id uuid PRIMARY KEY, name text NOT NULL);
CREATE TABLE documents (id uuid PRIMARY KEY, workspace_id uuid NOT NULL, saved_at timestamptz NOT NULL, ciphertext text NOT NULL);
CREATE INDEX ON documents (workspace_id, saved_at);
CREATE TABLE attachments (id uuid PRIMARY KEY, name text NOT NULL, content bytea NOT NULL);
INSERT INTO workspaces SELECT md5('p' || i)::uuid, 'Workspace ' || i FROM generate_series(0, 4999) i;
INSERT INTO documents SELECT md5('d' || i)::uuid, md5('p' || i % 5000)::uuid, timestamptz '2026-01-01 00:00+00' + i * 7919::bigint % 300007 * interval '17 seconds',
    encode(sha256(('a' || i)::bytea) || sha256(('b' || i)::bytea) || sha256(('c' || i)::bytea) || sha256(('d' || i)::bytea), 'base64')
    FROM generate_series(0, 299999) i;
INSERT INTO attachments SELECT md5('a' || i)::uuid, 'scan-' || i,
    (SELECT decode(string_agg(md5(i || '.' || j), '' ORDER BY j), 'hex') FROM generate_series(1, 62500) j) FROM generate_series(0, 59) i;

-- document by key: SELECT id FROM documents
SELECT * FROM documents WHERE id = $1;

-- document with its workspace: SELECT id FROM documents
SELECT d.ciphertext, p.name FROM documents d JOIN workspaces p ON p.id = d.workspace_id WHERE d.id = $1;

-- newest documents: SELECT id FROM workspaces
SELECT * FROM documents WHERE workspace_id = $1 ORDER BY saved_at DESC LIMIT 25;

-- documents after a key: SELECT id FROM documents
SELECT * FROM documents WHERE id > $1 ORDER BY id LIMIT 100;

-- attachment: SELECT id FROM attachments
SELECT content FROM attachments WHERE id = $1;

-- attachment name: SELECT id FROM attachments
SELECT name FROM attachments WHERE id = $1;
