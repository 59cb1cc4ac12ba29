CREATE TABLE members (id int PRIMARY KEY, email text UNIQUE, note text CONSTRAINT note_required NOT NULL, CONSTRAINT unique_email UNIQUE (email), CONSTRAINT unique_id UNIQUE (id))
SELECT conname, contype FROM pg_constraint WHERE conrelid = 'members'::regclass AND contype <> 'n' ORDER BY 1
ALTER TABLE members DROP CONSTRAINT unique_email
INSERT INTO members VALUES (1, 'a', ''), (2, 'a', '')
ALTER TABLE members RENAME CONSTRAINT note_required TO note_is_set
ALTER TABLE members RENAME note TO remark
INSERT INTO members VALUES (3, 'a', NULL)
ALTER TABLE members DROP CONSTRAINT IF EXISTS note_is_set
INSERT INTO members VALUES (3, 'a', NULL)
ALTER TABLE members DROP CONSTRAINT note_is_set
ALTER TABLE members ADD size int CONSTRAINT size_required NOT NULL DEFAULT 1
ALTER TABLE members DROP size
ALTER TABLE members DROP CONSTRAINT size_required
DROP TABLE members
