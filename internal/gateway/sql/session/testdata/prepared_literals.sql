CREATE TABLE stamps (id int PRIMARY KEY, written_at timestamptz, created_at timestamptz DEFAULT now())
PREPARE stamp AS INSERT INTO stamps (id, written_at) VALUES ($1, 'now')
EXECUTE stamp(1)
EXECUTE stamp(2)
SELECT count(DISTINCT written_at), count(DISTINCT created_at) FROM stamps

PREPARE noon AS SELECT '2024-01-05 12:00'::timestamptz, '{2024-01-05 12:00}'::timestamptz[], '2024-01-05 12:00'::text::timestamptz
PREPARE pair (timestamptz) AS SELECT $1, timestamptz '2024-01-05 12:00'
PREPARE pages AS INSERT INTO stamps (id, written_at) VALUES (3, '2024-01-05 12:00'), (4, '2024-01-06 12:00') RETURNING written_at
PREPARE search AS SELECT id FROM stamps WHERE written_at IN ('2024-01-05 12:00', '2024-01-07 12:00') OR written_at = '2024-01-06 12:00' ORDER BY id
SET TIME ZONE 'Asia/Tokyo'
EXECUTE noon
EXECUTE pair('2024-01-05 12:00')
EXECUTE pages
EXECUTE search
SELECT '2024-01-05 12:00'::timestamptz
