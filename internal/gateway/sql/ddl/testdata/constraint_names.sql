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
-- A NOT NULL without a name gets one, which stays when its table or column is renamed.
CREATE TABLE letters (id int PRIMARY KEY, a int NOT NULL, b int NOT NULL, c int, d int, e int)
ALTER TABLE letters DROP CONSTRAINT letters_id_not_null
ALTER TABLE letters DROP CONSTRAINT letters_a_not_null
ALTER TABLE letters ADD CONSTRAINT letters_c_not_null CHECK (c IS NOT NULL), ADD f int NOT NULL DEFAULT 1
ALTER TABLE letters ALTER c SET NOT NULL
ALTER TABLE letters ALTER d SET NOT NULL
ALTER TABLE letters DROP CONSTRAINT IF EXISTS letters_c_not_null
ALTER TABLE letters DROP CONSTRAINT IF EXISTS letters_c_not_null
ALTER TABLE letters RENAME b TO g; ALTER TABLE letters RENAME TO old_letters; CREATE TABLE letters (b int NOT NULL)
ALTER TABLE letters DROP CONSTRAINT letters_b_not_null
ALTER TABLE letters DROP CONSTRAINT letters_b_not_null1
ALTER TABLE old_letters DROP CONSTRAINT letters_b_not_null, DROP CONSTRAINT IF EXISTS letters_d_not_null, DROP CONSTRAINT letters_f_not_null
SELECT attname, attnotnull FROM pg_attribute WHERE attrelid = 'old_letters'::regclass AND attnum > 0 ORDER BY 1
ALTER TABLE old_letters DROP CONSTRAINT letters_c_not_null1
DROP TABLE letters, old_letters
-- A named key gives its name to the unnamed one that it repeats.
CREATE TABLE logins (id int, email text, UNIQUE (email), CONSTRAINT login_b UNIQUE (email), CONSTRAINT login_c UNIQUE (id), PRIMARY KEY (id))
SELECT conname, contype FROM pg_constraint WHERE conrelid = 'logins'::regclass AND contype <> 'n' ORDER BY 1
DROP TABLE logins
