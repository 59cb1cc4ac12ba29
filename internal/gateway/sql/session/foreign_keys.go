package session

import (
	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/foreignkey"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

// RunStatement runs a statement on behalf of the client's, in a portal that the client does not know.
func (s *portalSet) RunStatement(statement foreignkey.Statement) (rows [][]types.Datum, err error) {
	p := &portal{prepared: &preparedStatement{}, parameterCount: len(statement.Parameters), isInternal: true}
	p.initialize(s.unnamed.components)
	defer p.close()
	parsed, err := p.engine.plans.Parse(nil, statement.Text, &p.planMemory)
	if err == nil {
		err = p.prepared.initialize(statement.Text, parsed[0])
	}
	if err != nil {
		return nil, err
	}
	p.prepared.declaredTypes, p.context.Parameters = statement.ParameterTypes, statement.Parameters
	p.prepared.skipsAuthorization = true
	if err := p.start(false); err != nil {
		return nil, err
	}
	for {
		row, err := p.readRow()
		if row == nil {
			return rows, err
		}
		copied := make([]types.Datum, len(p.columns))
		for i := range copied {
			copied[i] = row[i].Clone()
		}
		rows = append(rows, copied)
	}
}

func (p *portal) runSetConstraints(node *pg.ConstraintsSetStmt, isLast bool) error {
	p.command = "SET CONSTRAINTS"
	if isLast && p.transaction.GetStatus() == transaction.StatusIdle && !p.transaction.IsSnapshotUsed() {
		p.sendWarning(pgerrcode.NoActiveSQLTransaction, "SET CONSTRAINTS can only be used in transaction blocks")
	}
	var names []string
	for _, constraint := range node.Constraints {
		names = append(names, constraint.GetRangeVar().Relname)
	}
	if err := p.transaction.SetConstraints(p.getContext(), names, node.Deferred); err != nil {
		return err
	}
	return p.reserveState(0)
}
