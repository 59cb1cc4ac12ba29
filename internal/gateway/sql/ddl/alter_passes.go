package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// alterPass orders the subcommands of an ALTER TABLE as PostgreSQL does. Within a pass they run in textual order.
type alterPass int

const (
	// passDropPrimaryKey rewrites the rows while they still have the columns that a USING expression may read.
	passDropPrimaryKey alterPass = iota
	passDrop
	passChangeTypes
	passAddColumn
	passSetNotNull
	passAddKey
	passSetDefault
	passAddConstraint
	passOther
	passCount
)

// alterStep changes the table as the earlier steps have left it.
type alterStep func(table *catalog.Table) error

// alterSchedule has the steps of each pass. A step may add steps to later passes.
type alterSchedule [passCount][]alterStep

func (a *alterSchedule) add(pass alterPass, step alterStep) { a[pass] = append(a[pass], step) }

func (s *statement) runAlterPasses(original *catalog.Table, commands []*pg.Node) error {
	var schedule alterSchedule
	var typeChanges []typeChange
	for _, node := range commands {
		switch command := node.GetAlterTableCmd(); command.Subtype {
		case pg.AlterTableType_AT_AlterColumnType:
			change, err := s.bindTypeChange(original, command.Name, command.Def.GetColumnDef())
			if err != nil {
				return err
			}
			typeChanges = append(typeChanges, change)
		case pg.AlterTableType_AT_AddColumn:
			schedule.add(passAddColumn, func(table *catalog.Table) error {
				constraints, err := s.addColumnToRows(table, command.Def.GetColumnDef(), command.MissingOk)
				s.scheduleConstraints(&schedule, constraints...)
				return err
			})
		case pg.AlterTableType_AT_AddConstraint:
			constraint := command.Def.GetConstraint()
			// It follows the constraints of new columns.
			schedule.add(passSetNotNull, func(*catalog.Table) error {
				s.scheduleConstraints(&schedule, tableConstraint{constraint, syntaxtree.ListNames(constraint.Keys)})
				return nil
			})
		case pg.AlterTableType_AT_DropConstraint:
			schedule.add(getAlterPass(original, command), func(table *catalog.Table) error {
				if column := findUnnamedNotNull(original, command.Name); column != nil && !command.MissingOk {
					return s.changeNotNull(table, column.Name, false)
				}
				return s.runAlterCommand(table, command)
			})
		case pg.AlterTableType_AT_SetIdentity:
			schedule.add(passOther, func(table *catalog.Table) error { return s.lockIdentity(table, command.Name) })
			fallthrough
		default:
			schedule.add(getAlterPass(original, command), func(table *catalog.Table) error { return s.runAlterCommand(table, command) })
		}
	}
	if len(typeChanges) > 0 {
		schedule.add(passChangeTypes, func(table *catalog.Table) error { return s.changeColumnTypes(original, table, typeChanges) })
	}
	for pass := range passCount {
		for _, step := range schedule[pass] {
			table, isFound := s.schema.GetEntry(original.ID).(*catalog.Table)
			if !isFound {
				return NewConcurrentChangeError(original)
			}
			if err := step(table); err != nil {
				return err
			}
		}
	}
	s.applyNotNullNames(original, original.ID)
	return nil
}

func (s *statement) scheduleConstraints(schedule *alterSchedule, constraints ...tableConstraint) {
	for _, constraint := range constraints {
		pass := passAddConstraint
		if constraint.Contype == pg.ConstrType_CONSTR_PRIMARY || constraint.Contype == pg.ConstrType_CONSTR_UNIQUE {
			pass = passAddKey
		}
		schedule.add(pass, func(table *catalog.Table) error { return s.addConstraintToRows(table, constraint) })
	}
}

func getAlterPass(table *catalog.Table, command *pg.AlterTableCmd) alterPass {
	switch command.Subtype {
	case pg.AlterTableType_AT_DropColumn, pg.AlterTableType_AT_DropConstraint, pg.AlterTableType_AT_DropNotNull, pg.AlterTableType_AT_DropIdentity:
		if dropsPrimaryKey(table, command) {
			return passDropPrimaryKey
		}
		return passDrop
	case pg.AlterTableType_AT_ColumnDefault:
		if command.Def == nil {
			return passDrop
		}
		return passSetDefault
	case pg.AlterTableType_AT_SetNotNull:
		return passSetNotNull
	case pg.AlterTableType_AT_AddIdentity:
		return passSetDefault
	}
	return passOther
}

func dropsPrimaryKey(table *catalog.Table, command *pg.AlterTableCmd) bool {
	primary := table.GetPrimaryIndex()
	return command.Subtype == pg.AlterTableType_AT_DropConstraint && primary.IsConstraint && primary.Name == command.Name
}
