package session

import (
	"errors"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/sequence"
)

// sequencePrivileges has, for each function, the privileges of which the user needs one.
var sequencePrivileges = map[string]catalog.Privileges{
	"nextval": catalog.Usage | catalog.Update, "setval": catalog.Update, "currval": catalog.Usage | catalog.Select, "lastval": catalog.Usage | catalog.Select,
}

// sequenceValues has what currval and lastval return.
type sequenceValues struct {
	byID map[uint32]int64
	// lastID is the sequence of the last nextval, or 0.
	lastID uint32
}

func (v *sequenceValues) record(id uint32, value int64) {
	if v.byID == nil {
		v.byID = map[uint32]int64{}
	}
	v.byID[id] = value
}

func (h functionHost) newSequenceReference(id uint32, definition *catalog.Sequence) sequence.Reference {
	return sequence.Reference{
		ID: id, Sequence: *definition, MayBeUncommitted: h.transaction.HasChangedSequence(id),
		StatementTime: h.backend.GetStartTime(), HasOwnSnapshot: h.transaction.MayChangeSnapshot(), User: h.transaction,
	}
}

func (h functionHost) GetNextValue(table *catalog.Table, position int) (int64, error) {
	column := &table.Columns[position]
	reference := h.newSequenceReference(column.GetSequenceID(), &column.Sequence)
	if column.Hidden {
		reference.ID = 0
	}
	value, err := h.engine.sequences.GetNextValue(h.getContext(), &reference)
	if err != nil {
		return 0, convertExhaustion(err, table.GetSequenceName(position), &reference.Sequence)
	}
	if !column.Hidden {
		h.sequenceValues.lastID = column.GetSequenceID()
		h.sequenceValues.record(column.GetSequenceID(), value)
	}
	if least, greatest := column.Type.GetIntegerRange(); value < least || value > greatest {
		return 0, sqlerror.Newf(pgerrcode.NumericValueOutOfRange, "%s out of range", column.Type)
	}
	return value, nil
}

func convertExhaustion(err error, name string, exhausted *catalog.Sequence) error {
	if !errors.Is(err, sequence.ErrExhausted) {
		return err
	}
	low, high := exhausted.GetBounds()
	boundName, bound := "maximum", high
	if exhausted.Increment < 0 {
		boundName, bound = "minimum", low
	}
	return sqlerror.Newf(pgerrcode.SequenceGeneratorLimitExceeded, `nextval: reached %s value of sequence "%s" (%d)`, boundName, name, bound)
}

// findSequence confirms the snapshot, since the caller has side effects or reads state outside the snapshot.
func (h functionHost) findSequence(id uint32, privileges catalog.Privileges) (*catalog.Object, error) {
	if err := h.transaction.ConfirmSnapshot(h.getContext()); err != nil {
		return nil, err
	}
	schema, err := h.transaction.GetCatalog(h.getContext())
	if err != nil {
		return nil, err
	}
	switch entry := schema.GetEntry(id); {
	case entry == nil:
		return nil, sqlerror.Newf(pgerrcode.UndefinedTable, "no sequence has OID %d", pgcatalog.ConvertIDToOID(id))
	case entry.GetKind() != catalog.KindSequence:
		return nil, catalog.KindSequence.NewWrongKindError(entry.GetName())
	}
	return schema.GetObject(id), h.GetPrincipal().CheckAny(schema.GetObject(id), privileges)
}

func (h functionHost) CallSequenceFunction(name string, id uint32, arguments []types.Datum) (value int64, err error) {
	if name == "lastval" {
		id = h.sequenceValues.lastID
		if id == 0 {
			return 0, sqlerror.New(pgerrcode.ObjectNotInPrerequisiteState, "lastval is not yet defined in this session")
		}
	}
	target, err := h.findSequence(id, sequencePrivileges[name])
	if err != nil {
		return 0, err
	}
	if name == "currval" || name == "lastval" {
		value, isDefined := h.sequenceValues.byID[id]
		if !isDefined {
			return 0, sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState, `currval of sequence "%s" is not yet defined in this session`, target.Name)
		}
		return value, nil
	}
	if err := h.transaction.CheckWritable(name + "()"); err != nil {
		return 0, err
	}
	schema, err := h.transaction.GetCatalog(h.getContext())
	if err == nil {
		err = schema.CheckSequenceWritable(target)
	}
	if err != nil {
		return 0, err
	}
	if name == "setval" {
		return arguments[0].Int(), h.assignSequence(target, arguments[0].Int(), len(arguments) == 1 || arguments[1].Bool())
	}
	reference := h.newSequenceReference(id, target.Sequence)
	value, err = h.engine.sequences.GetNextValue(h.getContext(), &reference)
	if err != nil {
		return 0, convertExhaustion(err, target.Name, &reference.Sequence)
	}
	// The snapshot may precede the option, and a value outlasts a rollback. A transaction that has changed the option has locked it.
	if table, _ := schema.FindOwningColumn(target); !reference.MayBeUncommitted && (table == nil || !h.transaction.HasChangedTable(table)) {
		if err := h.engine.sequences.CheckWritable(id); err != nil {
			return 0, err
		}
	}
	h.sequenceValues.lastID = id
	h.sequenceValues.record(id, value)
	return value, nil
}

func (h functionHost) assignSequence(target *catalog.Object, value int64, isCalled bool) error {
	err := h.transaction.AssignSequence(h.getContext(), target, value, isCalled)
	if err == nil && isCalled {
		h.sequenceValues.record(target.ID, value)
	}
	return err
}

func (h functionHost) GetLastValue(id uint32) (value int64, isCalled bool, err error) {
	target, err := h.findSequence(id, catalog.Select)
	if err != nil {
		return 0, false, err
	}
	reference := h.newSequenceReference(id, target.Sequence)
	reference.HasBegunOnStandby = h.transaction.IsOnStandby()
	// A dump is read-only, and a sequence that was set back after its snapshot would repeat the values of its rows.
	return h.engine.sequences.GetLastValue(h.getContext(), &reference, h.settings.Current.IsReadOnly)
}
