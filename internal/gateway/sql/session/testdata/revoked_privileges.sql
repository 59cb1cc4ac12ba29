CREATE ROLE analyst
CREATE ROLE successor
CREATE SCHEMA scratch AUTHORIZATION analyst
CREATE SCHEMA payroll
CREATE TYPE payroll.grade AS ENUM ('junior')
CREATE TABLE payroll.salaries (id serial PRIMARY KEY, grade payroll.grade)
CREATE TABLE payroll.bonuses (amount int PRIMARY KEY)
CREATE TABLE payroll.audits (id serial PRIMARY KEY)
CREATE SEQUENCE payroll.payslips
CREATE VIEW scratch.grades AS SELECT grade, 'junior'::payroll.grade AS lowest, nextval('payroll.payslips') FROM payroll.salaries
CREATE TABLE scratch.salaries (own int)
INSERT INTO payroll.salaries (grade) VALUES ('junior')
ALTER TABLE payroll.bonuses OWNER TO analyst
GRANT SELECT ON payroll.salaries, scratch.grades, scratch.salaries TO analyst
GRANT ALL ON payroll.payslips TO analyst
SELECT 'junior'::payroll.grade
SELECT nextval('payroll.payslips')
CREATE VIEW scratch.named AS SELECT nextval('payroll.payslips'::text)
CREATE VIEW scratch.identified AS SELECT 'payroll.salaries'::regclass::oid > 0 AS is_found
CREATE TABLE scratch.reviews (grade payroll.grade CHECK (grade = 'junior'::payroll.grade))
CREATE SCHEMA reports
CREATE VIEW reports.own AS SELECT 1 AS n
GRANT CREATE ON SCHEMA reports TO analyst
GRANT SELECT ON scratch.named, scratch.identified TO analyst
ALTER VIEW reports.own OWNER TO analyst
ALTER TABLE scratch.reviews OWNER TO analyst
SELECT * FROM scratch.named
SELECT 'payroll.salaries'::regclass

SET ROLE analyst
SELECT 'payroll.salaries'::regclass
SELECT 'payroll.salaries_pkey'::regclass
SELECT to_regclass('payroll.salaries')
SELECT pg_get_serial_sequence('payroll.salaries', 'id')
SELECT name::regclass FROM (VALUES ('scratch.salaries'), ('payroll.salaries')) names (name)
SELECT table_name FROM information_schema.tables WHERE table_schema = 'payroll' ORDER BY 1
SELECT DISTINCT table_name FROM information_schema.columns WHERE table_schema = 'payroll' ORDER BY 1
SELECT sequence_name FROM information_schema.sequences WHERE sequence_schema = 'payroll' ORDER BY 1
SELECT '{payroll.salaries}'::regclass[]
SELECT 'payroll.grade'::regtype
SELECT count(*) FROM pg_attribute WHERE attrelid = 'payroll.salaries'::regclass
SELECT nextval('payroll.payslips'::regclass::oid)
SELECT pg_relation_size('payroll.salaries') >= 0
SELECT * FROM scratch.named
SELECT * FROM scratch.identified
CREATE VIEW scratch.indirect AS SELECT nextval('payroll.payslips'::regclass::oid)
CREATE OR REPLACE VIEW reports.own AS SELECT 2 AS n
ALTER TABLE scratch.reviews ADD CHECK (grade = 'junior'::payroll.grade)
CREATE INDEX ON scratch.reviews (grade) WHERE grade = 'junior'::payroll.grade
CREATE INDEX ON scratch.reviews (grade) WHERE grade = 'junior'
INSERT INTO scratch.reviews VALUES ('junior')
SELECT 'junior'::payroll.grade
SELECT nextval('payroll.payslips')
SELECT setval('payroll.payslips'::regclass, 1)
SELECT * FROM scratch.grades
CREATE VIEW scratch.copy AS SELECT * FROM payroll.salaries
CREATE VIEW scratch.numbers AS SELECT nextval('payroll.payslips')
CREATE TABLE scratch.numbered (id bigint DEFAULT nextval('payroll.payslips'))
CREATE TABLE scratch.graded (grade payroll.grade)
ALTER TABLE payroll.bonuses SET SCHEMA scratch
ALTER INDEX payroll.bonuses_pkey RENAME TO renamed
COMMENT ON TABLE payroll.bonuses IS 'mine'
GRANT SELECT ON payroll.bonuses TO successor
DROP TABLE payroll.bonuses
SET search_path = payroll, scratch
SELECT current_schema
SELECT * FROM salaries
RESET search_path
RESET ROLE

CREATE TABLE scratch.orders (id serial PRIMARY KEY)
ALTER TABLE scratch.orders OWNER TO analyst
GRANT ALL ON scratch.orders, scratch.orders_id_seq TO analyst
GRANT ALL ON payroll.bonuses TO analyst
GRANT successor TO analyst
SET ROLE analyst
ALTER TABLE scratch.orders OWNER TO successor
ALTER SCHEMA scratch OWNER TO successor
RESET ROLE
REVOKE successor FROM analyst
ALTER TABLE scratch.orders OWNER TO successor
SELECT has_table_privilege('analyst', 'scratch.orders', 'SELECT'), has_sequence_privilege('analyst', 'scratch.orders_id_seq', 'UPDATE')

CREATE TABLE scratch.products (id bigint PRIMARY KEY)
INSERT INTO scratch.products VALUES (1), (2)
CREATE TABLE scratch.offers (product_id bigint DEFAULT setval('payroll.salaries_id_seq', 1) REFERENCES scratch.products ON DELETE SET DEFAULT)
INSERT INTO scratch.offers VALUES (2)
ALTER TABLE scratch.offers OWNER TO analyst
DELETE FROM scratch.products WHERE id = 2
GRANT UPDATE ON payroll.salaries_id_seq TO analyst
DELETE FROM scratch.products WHERE id = 2
SELECT * FROM scratch.offers

REASSIGN OWNED BY analyst TO successor
SELECT has_table_privilege('analyst', 'payroll.bonuses', 'SELECT')
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO analyst
ALTER DEFAULT PRIVILEGES FOR ROLE analyst GRANT SELECT ON TABLES TO successor
DROP OWNED BY analyst
CREATE TABLE scratch.cards (number text)
GRANT CREATE ON SCHEMA payroll TO analyst
SET ROLE analyst
CREATE TABLE payroll.notes (note text)
RESET ROLE
SELECT has_table_privilege('analyst', 'scratch.cards', 'SELECT'), has_table_privilege('successor', 'payroll.notes', 'SELECT')
DROP SCHEMA scratch, payroll, reports CASCADE
DROP ROLE analyst, successor
