package session

import (
	"errors"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
)

// findSystemQuery returns the tree of a query that the planner has refused, if it refers to the system
// catalogs, and otherwise nil. Other queries never pay for the check.
func findSystemQuery(prepared *preparedStatement) *pg.Node {
	node := prepared.innerQuery
	if node == nil {
		node, _ = prepared.cached.GetNode() // The planner's error covers a failure to parse.
	}
	if node == nil || !pgcatalog.IsReferenced(node) {
		return nil
	}
	return node
}

// planSystemQuery returns a plan that holds the current state, and so serves one execution.
func (s *statementSet) planSystemQuery(prepared *preparedStatement, schema *catalog.Catalog) (*cachedPlan, error) {
	node, err := pgcatalog.Rewrite(prepared.innerQuery, &pgcatalog.State{
		Catalog: schema, User: UserName, Database: DatabaseName, ListSessions: s.listSessions, ListSettings: s.settings.Current.List,
	})
	var plan *cachedPlan
	if err == nil {
		plan, err = s.buildPlan(schema, node, prepared.declaredTypes)
	}
	if cause, isSQLError := errors.AsType[*sqlerror.Error](err); isSQLError {
		withoutPosition := *cause
		withoutPosition.Position = 0
		return nil, &withoutPosition
	}
	return plan, err
}

func (s *statementSet) listSessions() []*metapb.Session {
	sessions, warning := s.engine.registry.List(s.getContext())
	if warning != "" {
		s.sendWarning(pgerrcode.Warning, warning)
	}
	return sessions
}
