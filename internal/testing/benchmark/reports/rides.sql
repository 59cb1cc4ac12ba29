-- weekly_active_riders
SELECT date_trunc('week', started_at), count(DISTINCT rider_id), count(*) FROM trips GROUP BY 1 ORDER BY 1

-- top_routes
SELECT route, count(*), sum(meters) FROM trips GROUP BY 1 ORDER BY 2 DESC, 3 DESC LIMIT 50

-- revenue_by_city
SELECT d.city, count(*), sum(t.fare), avg(t.rating) FROM trips t JOIN drivers d ON d.id = t.driver_id GROUP BY 1 ORDER BY 3 DESC, 2

-- cohorts
SELECT date_trunc('quarter', r.joined_on::timestamp), extract(month FROM t.started_at), count(*), sum(t.fare)
FROM trips t JOIN riders r ON r.id = t.rider_id GROUP BY 1, 2 ORDER BY 1, 2

-- trips_per_rider
SELECT trip_count, count(*) FROM (SELECT count(*) AS trip_count FROM trips GROUP BY rider_id) counts GROUP BY 1 ORDER BY 1

-- return_intervals
SELECT extract(day FROM gap), count(*)
FROM (SELECT started_at - lag(started_at) OVER (PARTITION BY rider_id ORDER BY started_at) AS gap FROM trips) gaps GROUP BY 1 ORDER BY 1

-- longest_trips_of_drivers
SELECT driver_id, id, meters FROM (SELECT driver_id, id, meters, row_number() OVER (PARTITION BY driver_id ORDER BY meters DESC, id) AS number FROM trips) ranked
WHERE number <= 3 ORDER BY driver_id, number

-- last_trip_of_devices
SELECT DISTINCT ON (device) device, id, started_at FROM trips ORDER BY device, started_at DESC, id

-- inactive_riders
SELECT country, count(*), min(id) FROM riders r
WHERE NOT EXISTS (SELECT FROM trips t WHERE t.rider_id = r.id AND t.started_at >= '2024-10-01') GROUP BY 1 ORDER BY 3

-- fares_above_rider_mean
WITH means AS MATERIALIZED (SELECT rider_id, avg(fare) AS fare FROM trips GROUP BY 1)
SELECT count(*), sum(t.fare) FROM trips t JOIN means m USING (rider_id) WHERE t.rating = 1 AND t.fare > 2 * m.fare
