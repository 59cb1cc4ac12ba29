package syntaxtree

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// FormatEnumName turns the name of a parser constant, such as OBJECT_FOREIGN_TABLE, into SQL words.
func FormatEnumName(name, prefix string) string {
	return strings.NewReplacer("_", " ", "MATVIEW", "MATERIALIZED VIEW").Replace(strings.TrimPrefix(name, prefix))
}

// ListNames returns the values of a list of string nodes.
func ListNames(nodes []*pg.Node) []string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = node.GetString_().GetSval()
	}
	return names
}

// FindOption returns the element of options with the name, or nil.
func FindOption(options []*pg.Node, name string) *pg.DefElem {
	for _, option := range options {
		if option.GetDefElem().Defname == name {
			return option.GetDefElem()
		}
	}
	return nil
}
