package ddl

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// version4Functions has the functions and operators that release 0.3 lacks, and that need no operand of a newer type.
var version4Functions = strings.Fields(`@@ !! to_tsvector to_tsquery plainto_tsquery phraseto_tsquery websearch_to_tsquery
	ts_rank ts_rank_cd setweight strip tsvector_to_array numnode make_time hashtext hashtextextended format quote_literal quote_nullable
	get_current_ts_config pg_has_role txid_current pg_current_xact_id pg_export_snapshot pg_stat_reset ordex_contention_reset pg_wal_lsn_diff
	pg_current_wal_lsn pg_current_wal_flush_lsn pg_current_wal_insert_lsn pg_last_wal_receive_lsn pg_get_replica_identity_index
	pg_get_publication_tables pg_create_logical_replication_slot pg_drop_replication_slot pg_replication_slot_advance
	pg_logical_slot_get_binary_changes pg_logical_slot_peek_binary_changes`)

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
		if relation, isRelation := message.(*pg.RangeVar); isRelation && node.GetViewStmt() != nil && s.isVersion4Relation(relation) {
			err = NewUpgradeRequiredError(relation.Relname + " in a definition")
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

func (s *statement) isVersion4Relation(name *pg.RangeVar) bool {
	return pgcatalog.IsVersion4Relation(name.Schemaname, name.Relname) && s.schema.ResolveName(catalog.KindTable, name.Schemaname, name.Relname) == ""
}

// restrictToVersion3 returns the query to store for a new view. It refuses one that needs a catalog column that release 0.3 lacks.
func (s *statement) restrictToVersion3(definer planner.Definer, query *pg.Node) (*pg.Node, error) {
	if s.manager.storesBoundDefinitions() {
		return query, nil
	}
	restricted := planner.HideVersion4Columns(s.schema, query)
	if restricted == nil {
		return query, nil
	}
	if _, _, err := definer.DefineView(s.schema, restricted, nil); sqlerror.HasCode(err, pgerrcode.UndefinedColumn) {
		if _, _, err := definer.DefineView(s.schema, query, nil); err != nil {
			return nil, err
		}
		return nil, NewUpgradeRequiredError("a view over a catalog column that release 0.3 lacks")
	}
	return restricted, nil
}

// checkVersion3Entries examines what a statement has made of the catalog previous, whatever it has named. It accepts an entry that
// release 0.4 has already made unreadable, so that this can be repaired.
func (s *statement) checkVersion3Entries(previous *catalog.Catalog) error {
	if s.manager.storesBoundDefinitions() {
		return nil
	}
	for _, entry := range s.schema.ListEntries() {
		if earlier := previous.GetEntry(entry.GetID()); earlier != entry && (earlier == nil || s.checkVersion3Entry(earlier) == nil) {
			if err := s.checkVersion3Entry(entry); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *statement) checkVersion3Entry(entry catalog.Entry) error {
	if object, isObject := entry.(*catalog.Object); isObject && object.Role != nil {
		return s.CheckVersion3Settings(object.Role.Settings)
	}
	for _, column := range catalog.GetColumns(entry) {
		if column.Type.NeedsVersion4() {
			return NewUpgradeRequiredError("a column of type " + column.Type.String())
		}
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
