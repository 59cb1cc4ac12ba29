package session

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/settings"
)

// showAllName is the name that the parser gives to SHOW ALL.
const showAllName = "all"

func describeShow(name string) []planner.ResultColumn {
	if name == showAllName {
		return newTextColumns("name", "setting")
	}
	return newTextColumns(settings.GetCanonicalName(name))
}

func (p *portal) runShow(name string) error {
	p.command, p.columns = "SHOW", describeShow(name)
	if name != showAllName {
		value, err := p.settings.Current.Get(name)
		if err != nil {
			return err
		}
		return p.holdTextRows(value)
	}
	for _, setting := range p.settings.Current.List() {
		if err := p.holdRow([]types.Datum{types.NewText(setting[0]), types.NewText(setting[1])}); err != nil {
			return err
		}
	}
	return nil
}

func (p *portal) runSet(node *pg.VariableSetStmt) error {
	p.command = "SET"
	if node.Kind == pg.VariableSetKind_VAR_SET_MULTI && node.Name == settings.SnapshotClause {
		return p.transaction.ImportSnapshot(p.getContext(), node.Args[0].GetAConst().GetSval().GetSval(), p.engine.registry.Signal)
	}
	if node.Kind == pg.VariableSetKind_VAR_RESET || node.Kind == pg.VariableSetKind_VAR_RESET_ALL {
		p.command = "RESET"
	}
	return p.changeSettings(func() error { return p.settings.Apply(node) })
}

// changeSettings runs change. An error fails the transaction, which undoes the change.
func (c *components) changeSettings(change func() error) error {
	previous := c.settings.Current
	err := change()
	if err == nil && !c.settings.Current.HasSameReadTime(previous) {
		err = c.transaction.FollowReadTime()
	}
	if err == nil && (c.settings.Current.RoleName != previous.RoleName || c.settings.Current.RoleID != previous.RoleID) {
		err = c.transaction.CheckRole(c.getContext())
	}
	if err != nil {
		return err
	}
	c.settings.SetSuperuser(c.transaction.GetPrincipal().IsSuperuser)
	return c.reserveState(0)
}
