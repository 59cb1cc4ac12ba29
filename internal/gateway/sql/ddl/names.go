package ddl

import (
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

const maxNameBytes = 63

// formatEnumName turns the name of a parser constant, such as OBJECT_FOREIGN_TABLE, into SQL words.
func formatEnumName(name, prefix string) string {
	return strings.ReplaceAll(strings.TrimPrefix(name, prefix), "_", " ")
}

func listNames(nodes []*pg.Node) []string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = node.GetString_().GetSval()
	}
	return names
}

// chooseName returns PostgreSQL's default name, parts_suffix, with a number if that is taken.
func chooseName(parts []string, suffix string, isTaken func(string) bool) string {
	stem := strings.Join(parts, "_")
	for number := 0; ; number++ {
		ending := "_" + suffix
		if number > 0 {
			ending += strconv.Itoa(number)
		}
		if name := strings.ToValidUTF8(stem[:min(len(stem), maxNameBytes-len(ending))], "") + ending; !isTaken(name) {
			return name
		}
	}
}

func newDuplicateRelationError(name string) error {
	return sqlerror.Newf(pgerrcode.DuplicateTable, `relation "%s" already exists`, name)
}

// convertQualifiedName returns the relation that the parts of a dotted name identify.
func convertQualifiedName(parts []string) (*pg.RangeVar, error) {
	const maxPartCount = 3
	if len(parts) > maxPartCount {
		return nil, sqlerror.Newf(pgerrcode.SyntaxError, "improper relation name (too many dotted names): %s", strings.Join(parts, "."))
	}
	parts = append(make([]string, maxPartCount-len(parts)), parts...)
	return &pg.RangeVar{Catalogname: parts[0], Schemaname: parts[1], Relname: parts[2]}, catalog.CheckDatabase(parts[0])
}

func isUndefinedSchema(name string) bool { return name != "" && name != catalog.SchemaName }

func newUndefinedSchemaError(name string) *sqlerror.Error {
	return sqlerror.Newf(pgerrcode.InvalidSchemaName, `schema "%s" does not exist`, name)
}

// resolveTable returns the table that relation names.
func (t *Transaction) resolveTable(relation *pg.RangeVar) (*catalog.Table, error) {
	if err := catalog.CheckDatabase(relation.Catalogname); err != nil {
		return nil, err
	}
	table, err := t.schema.ResolveTable(relation.Schemaname, relation.Relname)
	if err != nil && t.schema.HasRelation(relation.Relname) && relation.Schemaname == "" {
		return nil, sqlerror.Newf(pgerrcode.WrongObjectType, `"%s" is not a table`, relation.Relname)
	}
	return table, err
}
