package ddl

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

func checkInvertedIndexClauses(node *pg.IndexStmt) error {
	hasOrder := slices.ContainsFunc(node.IndexParams, func(key *pg.Node) bool {
		return key.GetIndexElem().Ordering > pg.SortByDir_SORTBY_DEFAULT || key.GetIndexElem().NullsOrdering > pg.SortByNulls_SORTBY_NULLS_DEFAULT
	})
	if hasOrder || node.Unique || len(node.IndexIncludingParams) > 0 {
		return sqlerror.NewUnsupported("a GIN index with UNIQUE, INCLUDE or an order")
	}
	return nil
}

// checkInvertedIndexOptions accepts those of PostgreSQL's pending list, which Ordex does not need.
func checkInvertedIndexOptions(options []*pg.Node) error {
	for _, option := range options {
		if name := option.GetDefElem().Defname; name != "fastupdate" && name != "gin_pending_list_limit" {
			return sqlerror.Newf(pgerrcode.InvalidParameterValue, `unrecognized parameter "%s"`, name)
		}
	}
	return nil
}

func applyInvertedOperatorClass(key *catalog.KeyColumn, keyType types.Type, qualifiedName []*pg.Node) error {
	if len(qualifiedName) == 0 {
		return nil
	}
	name := syntaxtree.ListNames(qualifiedName)[len(qualifiedName)-1]
	key.HasPathOperators = name == catalog.PathOperatorClass
	switch {
	case !slices.Contains(catalog.InvertedOperatorClasses, name):
		return sqlerror.NewUnsupported("the operator class " + name)
	case !encoding.HasTerms(keyType) || name != key.GetOperatorClassName(keyType):
		return newOperatorClassError(name, keyType)
	}
	return nil
}

func newOperatorClassError(name string, keyType types.Type) error {
	return sqlerror.Newf(pgerrcode.DatatypeMismatch, `operator class "%s" does not accept data type %s`, name, keyType)
}

func checkInvertedKeyType(key catalog.KeyColumn, keyType types.Type) error {
	switch {
	case key.HasPathOperators && keyType != types.JSONB:
		return newOperatorClassError(catalog.PathOperatorClass, keyType)
	case !encoding.HasTerms(keyType):
		return sqlerror.Newf(pgerrcode.UndefinedObject, `data type %s has no default operator class for access method "gin"`, keyType).
			WithHint("A GIN index can have arrays, jsonb and tsvector.")
	}
	return nil
}
