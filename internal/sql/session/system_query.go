package session

import (
	"cmp"
	"errors"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex/internal/sql/catalog"
	"ordex/internal/sql/pgcatalog"
	"ordex/internal/sqlerror"
)

var errTerminated = sqlerror.New(pgerrcode.AdminShutdown, "terminating connection due to administrator command")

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
func (s *Session) planSystemQuery(prepared *preparedStatement, schema *catalog.Catalog) (*cachedPlan, error) {
	node, err := pgcatalog.Rewrite(prepared.innerQuery, &pgcatalog.State{
		Catalog: schema, User: UserName, Database: DatabaseName, ListSessions: s.engine.describeSessions, ListSettings: s.listSettings,
	})
	var plan *cachedPlan
	if err == nil {
		plan, err = buildPlan(schema, node, prepared.declaredTypes)
	}
	if cause, isSQLError := errors.AsType[*sqlerror.Error](err); isSQLError {
		withoutPosition := *cause
		withoutPosition.Position = 0
		return nil, &withoutPosition
	}
	return plan, err
}

func (e *Engine) describeSessions() (descriptions []pgcatalog.Session) {
	for _, s := range e.listSessions() {
		descriptions = append(descriptions, s.describe())
	}
	slices.SortFunc(descriptions, func(a, b pgcatalog.Session) int { return cmp.Compare(a.ProcessID, b.ProcessID) })
	return descriptions
}

// describe may run on any goroutine.
func (s *Session) describe() pgcatalog.Session {
	a := &s.activity
	a.mutex.Lock()
	defer a.mutex.Unlock()
	description := pgcatalog.Session{
		ProcessID: s.processID, ApplicationName: a.settings.values["application_name"], ClientAddress: s.clientAddress,
		State: "idle", Query: truncateText(a.text), OpenTime: s.openTime, QueryTime: a.startTime,
	}
	switch status := Status(s.transaction.sharedStatus.Load()); {
	case a.isRunning:
		description.State = "active"
	case status == StatusInBlock:
		description.State = "idle in transaction"
	case status == StatusFailed:
		description.State = "idle in transaction (aborted)"
	}
	return description
}

// SignalBackend implements expr.Session. It reaches the sessions of this gateway only.
func (s *Session) SignalBackend(processID int32, terminates bool) (bool, error) {
	if err := s.confirmSnapshot(); err != nil {
		return false, err
	}
	s.engine.mutex.Lock()
	target := s.engine.sessions[processID]
	s.engine.mutex.Unlock()
	switch {
	case target == nil:
		return false, nil
	case terminates:
		target.client.Disconnect()
		target.Cancel(errTerminated)
	default:
		target.Cancel(ErrCanceledByUser)
	}
	return true, nil
}
