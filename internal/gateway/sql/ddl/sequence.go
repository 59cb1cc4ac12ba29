package ddl

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/sequence"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

const ownedByOption = "owned_by"

func (s *statement) createSequence(node *pg.CreateSeqStmt) error {
	if node.Sequence.Relpersistence != permanent {
		return sqlerror.NewUnsupported("a temporary or unlogged sequence")
	}
	created, err := s.newObject(catalog.KindSequence, node.Sequence)
	if err != nil {
		return s.skipIfDuplicate(err, node.IfNotExists)
	}
	definition, err := s.newSequence(types.Int8, node.Options)
	if err != nil {
		return err
	}
	created.Sequence = &definition
	if isCreated, err := s.createSerialSequence(created, node.Options); isCreated || err != nil {
		return err
	}
	s.replaceObject(nil, created)
	return s.applyOwnedBy(created.ID, node.Options)
}

func (s *statement) alterSequence(node *pg.AlterSeqStmt) error {
	entry, err := s.resolveEntry(catalog.KindSequence, wrapName(node.Sequence, nil))
	if err != nil {
		return s.skipIfUndefined(err, node.MissingOk)
	}
	if err := s.checkRestart(entry.GetID(), node.Options); err != nil {
		return err
	}
	next := entry.(*catalog.Object).Clone()
	if err := s.changeSequence(next.Sequence, node.Options); err != nil {
		return err
	}
	s.replaceEntry(entry, next)
	if next.IsInTable && next.Sequence.SizeBytes != entry.(*catalog.Object).Sequence.SizeBytes {
		table, position := s.schema.FindOwningColumn(next)
		nextTable := table.Clone()
		s.setColumnSequenceType(&nextTable.Columns[position], next.Sequence.SizeBytes)
		s.replaceTable(table, nextTable, true)
	}
	return s.applyOwnedBy(next.ID, node.Options)
}

// setColumnSequenceType stores the type of the sequence of column if it differs from that of the column.
func (s *statement) setColumnSequenceType(column *catalog.Column, sizeBytes int) {
	column.SequenceObject.SizeBytes = 0
	if sizeBytes != int(column.Type.Size()) {
		column.SequenceObject.SizeBytes = sizeBytes
	}
}

func hasValueOption(options []*pg.Node) bool {
	return slices.ContainsFunc(options, func(option *pg.Node) bool { return option.GetDefElem().Defname != ownedByOption })
}

func (s *statement) newSequence(valueType types.Type, options []*pg.Node) (created catalog.Sequence, err error) {
	created = catalog.Sequence{Increment: 1, SizeBytes: int(valueType.Size())}
	if err := applySequenceOptions(&created, options); err != nil {
		return created, err
	}
	if low, high := created.GetBounds(); syntaxtree.FindOption(options, "start") == nil {
		created.Start = low
		if created.Increment < 0 {
			created.Start = high
		}
	}
	created.First = created.Start
	created.CounterID, err = s.manager.reserveID(s.ctx)
	return created, cmp.Or(err, checkSequence(&created, created.Start))
}

// replaceCounter precedes a change of the options of a sequence, after which the old and the new options could give the
// same value. The commit requires that the old counter has not moved, and ends its use by sessions with an older catalog.
func (t *Transaction) replaceCounter(ctx context.Context, changed *catalog.Sequence) error {
	unused, err := sequence.Detach(ctx, t.manager.client, changed)
	if err != nil {
		return err
	}
	t.retiredCounters[changed.GetCounterName()] = unused
	changed.CounterID, err = t.manager.reserveID(ctx)
	return err
}

// AddCounterChanges adds the counters that the transaction has dropped or replaced to change.
func (t *Transaction) AddCounterChanges(change *metapb.CatalogChange) {
	change.DroppedCounters, change.RetiredCounters = t.droppedCounters, t.retiredCounters
	change.DefersCounterDeletion = true
}

func (s *statement) changeSequence(changed *catalog.Sequence, options []*pg.Node) (err error) {
	validated := *changed
	if err := cmp.Or(alterSequenceOptions(&validated, options), checkSequence(&validated, validated.Start)); err != nil {
		return err
	}
	restart := syntaxtree.FindOption(options, "restart")
	if restart != nil {
		err = sequence.Rebase(s.ctx, s.manager.client, changed)
	} else if validated.FormatOptions() != changed.FormatOptions() {
		err = s.replaceCounter(s.ctx, changed)
	} else if hasValueOption(options) && !s.isOnlyStatement {
		// The transaction's values then follow those of all other sessions, so a setval that is based on one sets nothing back.
		err = sequence.DiscardReserved(s.ctx, s.manager.client, changed)
	}
	if err := cmp.Or(err, alterSequenceOptions(changed, options)); err != nil {
		return err
	}
	if hasValueOption(options) {
		s.alteredCounterIDs = append(s.alteredCounterIDs, changed.CounterID)
	}
	if restart != nil {
		changed.First, changed.SkipsFirst = changed.Start, false
	}
	if restart.GetArg() != nil {
		changed.First, err = parseIntegerOption(restart)
		// A dump of release 0.1 restarts after the highest row, even if that has the last value.
		if _, high := changed.GetDeclaredBounds(); changed.First > high && changed.Increment > 0 && s.isInDumpMode() {
			changed.First, changed.SkipsFirst = high, true
		}
	}
	return cmp.Or(err, checkSequence(changed, changed.First))
}

// alterSequenceOptions is applySequenceOptions for an existing sequence, whose default bounds outlast a change of direction.
func alterSequenceOptions(target *catalog.Sequence, options []*pg.Node) error {
	if option := syntaxtree.FindOption(options, "increment"); option != nil {
		if increment, err := parseIntegerOption(option); err == nil && (increment < 0) != (target.Increment < 0) {
			low, high := target.GetDeclaredBounds()
			target.Min, target.Max = &low, &high
		}
	}
	return applySequenceOptions(target, options)
}

func applySequenceOptions(target *catalog.Sequence, options []*pg.Node) (err error) {
	// The type comes first, since it changes only the bounds that no option sets.
	if option := syntaxtree.FindOption(options, "as"); option != nil {
		names := syntaxtree.ListNames(option.Arg.GetTypeName().Names)
		valueType, _ := types.LookupName(names[len(names)-1], nil)
		if !valueType.IsInteger() {
			return sqlerror.New(pgerrcode.InvalidParameterValue, "sequence type must be smallint, integer, or bigint")
		}
		target.ChangeSize(int(valueType.Size()))
	}
	for _, element := range options {
		switch option := element.GetDefElem(); option.Defname {
		case "start":
			target.Start, err = parseIntegerOption(option)
		case "increment":
			target.Increment, err = parseIntegerOption(option)
		case "minvalue":
			target.Min, err = parseSequenceBound(option)
		case "maxvalue":
			target.Max, err = parseSequenceBound(option)
		case "cycle":
			target.Cycles = option.Arg.GetBoolean().GetBoolval()
		case "as", "cache", "restart", ownedByOption:
			// Gateways size their reservations themselves, and the callers apply the last two.
		default:
			err = sqlerror.NewUnsupported("the sequence option " + option.Defname)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// parseSequenceBound returns nil for NO MINVALUE and NO MAXVALUE.
func parseSequenceBound(option *pg.DefElem) (bound *int64, err error) {
	if option.Arg != nil {
		bound = new(int64)
		*bound, err = parseIntegerOption(option)
	}
	return bound, err
}

func checkSequence(checked *catalog.Sequence, value int64) error {
	problem := ""
	switch low, high := checked.GetDeclaredBounds(); {
	case checked.Increment == 0:
		problem = "INCREMENT must not be zero"
	case high > checked.GetTypeMaximum() || low < -checked.GetTypeMaximum()-1:
		problem = fmt.Sprintf("MINVALUE (%d) or MAXVALUE (%d) is out of range for sequence data type %s", low, high, checked.GetType())
	case low >= high:
		problem = fmt.Sprintf("MINVALUE (%d) must be less than MAXVALUE (%d)", low, high)
	case value < low || value > high:
		problem = fmt.Sprintf("START or RESTART value (%d) must be between MINVALUE (%d) and MAXVALUE (%d)", value, low, high)
	default:
		return nil
	}
	return sqlerror.New(pgerrcode.InvalidParameterValue, problem)
}

// applyOwnedBy applies the option OWNED BY, if it is among options, to the sequence with the ID.
func (s *statement) applyOwnedBy(id uint32, options []*pg.Node) error {
	option := syntaxtree.FindOption(options, ownedByOption)
	if option == nil {
		return nil
	}
	owned := s.schema.GetObject(id)
	owner, err := s.resolveSequenceOwner(owned, syntaxtree.ListNames(option.Arg.GetList().Items))
	isSame := func(a, b catalog.Dependency) bool { return a.ID == b.ID && slices.Equal(a.Columns, b.Columns) }
	if err != nil || slices.EqualFunc(owner, owned.Dependencies, isSame) {
		return err
	}
	if owned.IsInTable {
		if err := s.detachSequence(owned, pgerrcode.FeatureNotSupported); err != nil {
			return err
		}
		owned = s.schema.GetObject(id)
	}
	next := owned.Clone()
	next.Dependencies = owner
	s.replaceObject(owned, next)
	return nil
}

func (s *statement) resolveSequenceOwner(owned *catalog.Object, names []string) ([]catalog.Dependency, error) {
	if len(names) == 1 && names[0] == "none" {
		return nil, nil
	} else if len(names) == 1 {
		return nil, sqlerror.New(pgerrcode.SyntaxError, "invalid OWNED BY option").WithHint("Specify OWNED BY table.column or OWNED BY NONE.")
	}
	relation, err := convertQualifiedName(names[:len(names)-1])
	if err != nil {
		return nil, err
	}
	table, err := s.resolveTable(relation)
	if err == nil {
		err = table.CheckNotMaterialized("link a sequence to")
	}
	if err != nil {
		return nil, err
	}
	// SET SCHEMA can separate them later, and a dump must restore that.
	if table.Schema != owned.Schema && !s.isInDumpMode() {
		return nil, sqlerror.New(pgerrcode.ObjectNotInPrerequisiteState, "sequence must be in same schema as table it is linked to")
	}
	positions, err := findColumns(table, names[len(names)-1:])
	return []catalog.Dependency{{ID: table.ID, Columns: positions, IsAutomatic: true}}, err
}
