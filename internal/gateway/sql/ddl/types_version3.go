package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// version4Functions has the functions and operators that release 0.3 lacks, and that need no operand of a newer type.
var version4Functions = strings.Fields(`@@ !! to_tsvector to_tsquery plainto_tsquery phraseto_tsquery websearch_to_tsquery
	ts_rank ts_rank_cd setweight strip tsvector_to_array numnode make_time hashtext hashtextextended format quote_literal quote_nullable`)

// checkVersion3Names refuses a type, a function or a clause in node if a gateway of release 0.3, which lacks it, may still load the result.
func (s *statement) checkVersion3Names(node *pg.Node) (err error) {
	if s.manager.storesBoundDefinitions() {
		return nil
	}
	syntaxtree.WalkMessages(node, func(message proto.Message) {
		name := getBuiltInName(message)
		if dataType, _ := types.LookupName(name, nil); dataType.NeedsVersion4() || slices.Contains(version4Functions, name) {
			err = NewUpgradeRequiredError(name + " in a definition")
		}
		if index, isIndex := message.(*pg.IndexStmt); isIndex && index.AccessMethod == catalog.InvertedMethod {
			err = NewUpgradeRequiredError("a GIN index")
		}
		if key, isKey := message.(interface{ GetNullsNotDistinct() bool }); isKey && key.GetNullsNotDistinct() {
			err = NewUpgradeRequiredError("NULLS NOT DISTINCT")
		}
	})
	return err
}

// checkVersion3Type is checkVersion3Names for a type that the statement does not name, such as that of a parameter.
func (s *statement) checkVersion3Type(dataType types.Type) error {
	if dataType.NeedsVersion4() && !s.manager.storesBoundDefinitions() {
		return NewUpgradeRequiredError("a column of type " + dataType.String())
	}
	return nil
}

// getBuiltInName returns the name of the type, function or operator that message uses, or "".
func getBuiltInName(message proto.Message) string {
	var parts []*pg.Node
	switch message := message.(type) {
	case *pg.TypeName:
		parts = message.Names
	case *pg.FuncCall:
		parts = message.Funcname
	case *pg.A_Expr:
		parts = message.Name
	case *pg.SQLValueFunction:
		if message.Op == pg.SQLValueFunctionOp_SVFOP_LOCALTIME || message.Op == pg.SQLValueFunctionOp_SVFOP_LOCALTIME_N {
			return "time"
		}
	}
	return strings.TrimPrefix(strings.Join(syntaxtree.ListNames(parts), "."), "pg_catalog.")
}
