-- riders (id bigint PRIMARY KEY, email text NOT NULL, country text NOT NULL, joined_on date NOT NULL)
SELECT n, md5(n::text) || '@example.com', 'country ' || floor(40 * random() ^ 3), date '2022-01-01' + (730 * random())::int
FROM generate_series(1, :count / 10) n

-- drivers (id int PRIMARY KEY, name text NOT NULL, city text NOT NULL)
SELECT n, 'driver ' || n, 'city ' || floor(300 * random() ^ 2) FROM generate_series(1, :count / 200) n

-- trips (id bigint PRIMARY KEY, rider_id bigint NOT NULL, driver_id int NOT NULL, started_at timestamp NOT NULL, meters int NOT NULL, fare numeric(10, 2) NOT NULL, rating int, route text NOT NULL, device uuid NOT NULL)
SELECT n, 1 + floor(:count / 10 * random() ^ 2), 1 + floor(:count / 200 * random() ^ 1.5),
	timestamp '2024-01-01' + (365.0 * n / :count + random()) * interval '1 day', (30000 * random() ^ 2)::int, round((3 + 80 * random() ^ 3)::numeric, 2),
	CASE WHEN random() < 0.6 THEN 5 - floor(5 * random() ^ 3) END, 'zone ' || floor(900 * random() ^ 2) || ' to zone ' || floor(900 * random() ^ 2),
	md5(floor(:count / 6 * random())::text)::uuid
FROM generate_series(1, :count) n
