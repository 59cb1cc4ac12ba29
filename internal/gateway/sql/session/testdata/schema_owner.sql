CREATE ROLE director
CREATE ROLE analyst
CREATE SCHEMA reports AUTHORIZATION director
GRANT ALL ON SCHEMA reports TO analyst
CREATE TABLE reports.targets (id int)
CREATE TABLE public.sales (id int)
SET ROLE analyst
CREATE TABLE reports.totals (id serial, amount int)
CREATE INDEX totals_amount ON reports.totals (amount)
CREATE VIEW reports.constants AS SELECT 1 AS id
CREATE SEQUENCE reports.numbers
CREATE TYPE reports.state AS ENUM ('open')
DROP TABLE reports.targets
SET ROLE director
ALTER TABLE reports.totals DROP COLUMN amount
COMMENT ON INDEX reports.totals_amount IS 'other'
DROP TABLE public.sales
DROP INDEX reports.totals_amount
DROP TABLE reports.totals, reports.targets
DROP VIEW reports.constants
DROP SEQUENCE reports.numbers
DROP TYPE reports.state
DROP SCHEMA reports
RESET ROLE
DROP TABLE public.sales
DROP ROLE director, analyst
