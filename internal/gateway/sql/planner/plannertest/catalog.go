// Package plannertest builds catalogs for tests that plan statements without a cluster.
package plannertest

import (
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// NewCatalog returns the catalog of CREATE TABLE and CREATE INDEX statements. It understands column
// types, NOT NULL, DEFAULT, identity columns, hash_buckets and PRIMARY KEY, which every table must have.
func NewCatalog(t testing.TB, version uint64, definitions string) *catalog.Catalog {
	t.Helper()
	statements, err := parser.Parse(definitions)
	require.NoError(t, err)
	var tables []*catalog.Table
	for _, statement := range statements {
		if node := statement.Node.GetCreateStmt(); node != nil {
			tables = append(tables, newTable(t, node))
			continue
		}
		node := statement.Node.GetIndexStmt()
		table, found := catalog.New(version, tables).GetTable(node.Relation.Relname)
		require.True(t, found, statement.Text)
		table.Indexes = append(table.Indexes, newIndex(t, table, node))
	}
	nextID := uint32(0)
	for _, table := range tables {
		for _, index := range table.Indexes {
			nextID++
			index.ID = nextID
		}
		table.BuildLayouts()
	}
	return catalog.New(version, tables)
}

func newTable(t testing.TB, node *pg.CreateStmt) *catalog.Table {
	primary := &catalog.Index{Name: node.Relation.Relname + "_pkey", Unique: true, IsConstraint: true, BucketCount: getBucketCount(node.Options)}
	table := &catalog.Table{Name: node.Relation.Relname, Indexes: []*catalog.Index{primary}}
	addKey := func(name string) {
		position := getPosition(t, table, name)
		table.Columns[position].NotNull = true
		primary.KeyColumns = append(primary.KeyColumns, catalog.KeyColumn{Position: position})
	}
	for _, element := range node.TableElts {
		for _, key := range element.GetConstraint().GetKeys() {
			addKey(key.GetString_().Sval)
		}
		definition := element.GetColumnDef()
		if definition == nil {
			continue
		}
		columnType, err := planner.BindType(nil, definition.TypeName)
		require.NoError(t, err)
		table.Columns = append(table.Columns, catalog.Column{Name: definition.Colname, Type: columnType})
		column := &table.Columns[len(table.Columns)-1]
		for _, element := range definition.Constraints {
			switch constraint := element.GetConstraint(); constraint.Contype {
			case pg.ConstrType_CONSTR_PRIMARY:
				addKey(column.Name)
			case pg.ConstrType_CONSTR_NOTNULL:
				column.NotNull = true
			case pg.ConstrType_CONSTR_IDENTITY:
				column.Identity = catalog.IdentityAlways
			case pg.ConstrType_CONSTR_DEFAULT:
				require.NoError(t, planner.Definer{}.DefineDefault(nil, constraint.RawExpr, column))
			default:
				t.Fatalf("constraint %s of column %s is not supported", constraint.Contype, column.Name)
			}
		}
	}
	return table
}

func getBucketCount(options []*pg.Node) int {
	for _, element := range options {
		if option := element.GetDefElem(); option.Defname == "hash_buckets" {
			return int(option.Arg.GetInteger().GetIval())
		}
	}
	return 0
}

func newIndex(t testing.TB, table *catalog.Table, node *pg.IndexStmt) *catalog.Index {
	index := &catalog.Index{Name: node.Idxname, Unique: node.Unique, BucketCount: getBucketCount(node.Options)}
	for _, parameter := range node.IndexParams {
		element := parameter.GetIndexElem()
		key := catalog.KeyColumn{Position: getPosition(t, table, element.Name), Descending: element.Ordering == pg.SortByDir_SORTBY_DESC}
		key.NullsFirst = element.NullsOrdering == pg.SortByNulls_SORTBY_NULLS_FIRST ||
			key.Descending && element.NullsOrdering != pg.SortByNulls_SORTBY_NULLS_LAST
		index.KeyColumns = append(index.KeyColumns, key)
	}
	for _, parameter := range node.IndexIncludingParams {
		index.IncludeColumns = append(index.IncludeColumns, getPosition(t, table, parameter.GetIndexElem().Name))
	}
	return index
}

func getPosition(t testing.TB, table *catalog.Table, name string) int {
	position, found := table.FindColumn(name)
	require.True(t, found, "column %s of table %s", name, table.Name)
	return position
}
