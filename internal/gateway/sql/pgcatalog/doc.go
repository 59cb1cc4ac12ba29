// Package pgcatalog provides PostgreSQL's system catalogs and their functions, as psql and drivers use them.
//
// A system relation is a virtual table. The planner binds it like any other, and a Scan produces its rows
// from the table descriptors while the query runs, one table at a time. A condition on a column that names
// a table or an index restricts the scan to that table (RestrictScans), so a query about one table costs
// the same however many there are. Relations of objects that Ordex lacks have their columns and no rows.
//
// A value of a type such as regclass is an OID. casts.go converts it from and to a name.
package pgcatalog
