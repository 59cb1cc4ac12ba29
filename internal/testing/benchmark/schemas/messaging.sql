-- A chat service: a few conversations hold most messages, and a few users send most of them.
CREATE TABLE users (id bigint PRIMARY KEY, name text NOT NULL, country text NOT NULL, last_seen_at timestamptz NOT NULL);
CREATE INDEX ON users (last_seen_at);
CREATE TABLE conversations (id bigint PRIMARY KEY, title text NOT NULL, kind smallint NOT NULL, last_message_at timestamptz NOT NULL);
CREATE TABLE members (conversation_id bigint, user_id bigint, last_read_id bigint NOT NULL, is_muted bool NOT NULL, PRIMARY KEY (conversation_id, user_id));
CREATE INDEX ON members (user_id);
CREATE TABLE messages (
    id bigint PRIMARY KEY, conversation_id bigint NOT NULL, sender_id bigint NOT NULL, reply_to_id bigint, sent_at timestamptz NOT NULL,
    is_deleted bool NOT NULL, body text NOT NULL);
CREATE INDEX ON messages (conversation_id, sent_at);
CREATE INDEX ON messages (sender_id, sent_at);
CREATE INDEX ON messages (reply_to_id);
CREATE TABLE reactions (message_id bigint, user_id bigint, emoji text NOT NULL, PRIMARY KEY (message_id, user_id));
INSERT INTO users SELECT i, 'User ' || i, 'country-' || (i::bigint * i % 97) / 4, timestamptz '2026-01-01 00:00+00' + (i * 7919 % 20011) * interval '1 minute'
    FROM generate_series(0, 19999) i;
INSERT INTO conversations SELECT i, 'Conversation ' || i, i % 3, timestamptz '2026-01-01 00:00+00' + (i * 613 % 5003) * interval '1 hour' FROM generate_series(0, 4999) i;
INSERT INTO members SELECT c, (c * 37 + m * 1009) % 20000, (c * 7919 + m * 104729) % 500000, (c + m) % 9 = 0
    FROM generate_series(0, 4999) c, generate_series(0, 1 + 4000 / (c + 10) + c % 17) m;
INSERT INTO messages SELECT i, floor(5000 * power((i * 7919::bigint % 500009) / 500009.0::float8, 3)), floor(20000 * power((i * 104729::bigint % 500029) / 500029.0::float8, 2)),
    CASE WHEN i % 10 = 0 THEN i / 2 END, timestamptz '2026-01-01 00:00+00' + i * interval '10 seconds', i % 41 = 0, repeat(md5('m' || i), 1 + i % 5)
    FROM generate_series(0, 499999) i;
INSERT INTO reactions SELECT i / 3 * 7, i * 31 % 20000, 'emoji-' || i * 13 % 100 / 20 FROM generate_series(0, 199999) i;

-- latest messages: SELECT conversation_id FROM messages WHERE id % 50 = 0
SELECT m.id, m.body, m.sent_at, u.name FROM messages m JOIN users u ON u.id = m.sender_id
WHERE m.conversation_id = $1 AND NOT m.is_deleted ORDER BY m.sent_at DESC LIMIT 50;

-- older messages with quotes: SELECT conversation_id, sent_at, id FROM messages WHERE id % 50 = 0
SELECT m.id, m.body, q.body, u.name FROM messages m LEFT JOIN messages q ON q.id = m.reply_to_id LEFT JOIN users u ON u.id = q.sender_id
WHERE m.conversation_id = $1 AND (m.sent_at, m.id) < ($2, $3) ORDER BY m.sent_at DESC, m.id DESC LIMIT 30;

-- page by ID: SELECT conversation_id FROM messages WHERE id % 50 = 0
SELECT id, body FROM messages WHERE conversation_id = $1 ORDER BY id DESC LIMIT 20;

-- inbox with previews: SELECT user_id FROM members
SELECT c.id, c.title, l.body FROM members b JOIN conversations c ON c.id = b.conversation_id
LEFT JOIN LATERAL (SELECT body FROM messages m WHERE m.conversation_id = c.id ORDER BY sent_at DESC LIMIT 1) l ON true
WHERE b.user_id = $1 ORDER BY c.last_message_at DESC LIMIT 20;

-- unread counts: SELECT user_id FROM members
SELECT b.conversation_id, (SELECT count(*) FROM messages m WHERE m.conversation_id = b.conversation_id AND m.id > b.last_read_id)
FROM members b WHERE b.user_id = $1 AND NOT b.is_muted ORDER BY 1;

-- message count: SELECT conversation_id FROM messages WHERE id % 500 = 0
SELECT count(*) FROM messages WHERE conversation_id = $1;

-- messages of one sender: SELECT conversation_id, sender_id FROM messages WHERE id % 50 = 0
SELECT id, body FROM messages WHERE conversation_id = $1 AND sender_id = $2 ORDER BY sent_at DESC LIMIT 20;

-- reactions of a page: SELECT conversation_id FROM messages WHERE id % 50 = 0
SELECT m.id, r.emoji, count(*) FROM (SELECT id FROM messages WHERE conversation_id = $1 ORDER BY sent_at DESC LIMIT 50) m
JOIN reactions r ON r.message_id = m.id GROUP BY 1, 2 ORDER BY 1, 2;

-- timeline of a user: SELECT user_id FROM members
SELECT id, conversation_id, body FROM messages WHERE conversation_id IN (SELECT conversation_id FROM members WHERE user_id = $1) ORDER BY sent_at DESC LIMIT 30;

-- shared conversations: SELECT user_id, (user_id + 1009) % 20000 FROM members
SELECT c.id, c.title FROM members a JOIN members b USING (conversation_id) JOIN conversations c ON c.id = a.conversation_id
WHERE a.user_id = $1 AND b.user_id = $2 ORDER BY c.id;

-- members by activity: SELECT id FROM conversations
SELECT u.id, u.name FROM users u JOIN members b ON b.user_id = u.id WHERE b.conversation_id = $1 ORDER BY u.last_seen_at DESC LIMIT 10;

-- messages with replies: SELECT sender_id FROM messages WHERE id % 50 = 0
SELECT m.id FROM messages m WHERE m.sender_id = $1 AND EXISTS (SELECT 1 FROM messages r WHERE r.reply_to_id = m.id) ORDER BY m.sent_at DESC LIMIT 10;

-- users of a country: SELECT DISTINCT country FROM users
SELECT id, name FROM users WHERE country = $1 ORDER BY last_seen_at DESC LIMIT 20;

-- busiest conversations: SELECT
SELECT conversation_id, count(*) FROM messages GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
