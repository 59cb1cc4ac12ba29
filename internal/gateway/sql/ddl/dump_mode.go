package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// getSetting takes the name of a built-in setting.
func (s *statement) getSetting(name string) string {
	value, _ := s.evaluation.Session.GetSetting(name)
	return value
}

func (s *statement) isInDumpMode() bool { return s.getSetting(catalog.DumpModeSetting) == "on" }

// createSerialSequence makes a column serial if the options of a dump's CREATE SEQUENCE start with OWNED BY that column.
// A serial type cannot name its sequence, and PostgreSQL must accept the same statement.
func (s *statement) createSerialSequence(sequence *catalog.Object, options []*pg.Node) (isCreated bool, err error) {
	if len(options) == 0 || options[0].GetDefElem().Defname != ownedByOption || !s.isInDumpMode() {
		return false, nil
	}
	owner, err := s.resolveSequenceOwner(sequence, syntaxtree.ListNames(options[0].GetDefElem().Arg.GetList().Items))
	if err != nil || owner == nil {
		return false, err
	}
	table := s.schema.GetEntry(owner[0].ID).(*catalog.Table)
	next := table.Clone()
	column := &next.Columns[owner[0].Columns[0]]
	if !column.Default.IsZero() || column.Identity != catalog.IdentityNone || !column.Type.IsInteger() || table.Schema != sequence.Schema {
		return false, nil
	}
	column.Identity, column.Sequence = catalog.IdentityByDefault, *sequence.Sequence
	column.SequenceObject = catalog.ColumnSequence{Name: sequence.Name, IsSerial: true}
	s.setColumnSequenceType(column, sequence.Sequence.SizeBytes)
	s.replaceTable(table, next, false)
	return true, nil
}

// isSerialDefault reports whether node is the default with which a dump follows createSerialSequence for column.
func (s *statement) isSerialDefault(table *catalog.Table, column catalog.Column, node *pg.Node) bool {
	if node == nil || !column.SequenceObject.IsSerial || !s.isInDumpMode() {
		return false
	}
	defined := catalog.Column{Name: column.Name, Type: column.Type}
	return s.setDefault(table, &defined, node) == nil && s.schema.FormatDefault(&defined) == s.schema.FormatDefault(&column)
}
