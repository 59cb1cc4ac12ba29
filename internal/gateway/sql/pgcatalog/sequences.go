package pgcatalog

import (
	"strconv"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

var (
	listSequence = selectKinds(catalog.KindSequence)

	sequenceRelation = newTableRelation("*seqrelid oid $oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8, seqcache int8 1, seqcycle bool",
		listSequence, func(o object) row { return describeSequence(o.table.entry.(*catalog.Object).Sequence) })
	sequencesRelation = newCatalogRelation(`schemaname text, sequencename text, sequenceowner text, data_type text, start_value int8, min_value int8,
		max_value int8, increment_by int8, cycle bool, cache_size int8 1, last_value int8`, listSequenceStates, func(_ *Objects, state row) row { return state })
	standardSequencesRelation = newFilteredTableRelation(`sequence_catalog text ordex, sequence_schema text $schema, *sequence_name text $name, data_type text,
		start_value text, minimum_value text, maximum_value text, increment text, cycle_option text`, listStandardSequence)
	// dependenciesRelation has only the columns that own sequences.
	dependenciesRelation = newDependentTableRelation("classid oid 1259, *objid oid $oid, objsubid int4 0, refclassid oid 1259, refobjid oid, refobjsubid int4, deptype text",
		listOwnedSequence, describeOwnership)
)

// describeSequence has the columns of both pg_sequence and pg_sequences.
func describeSequence(sequence *catalog.Sequence) row {
	low, high := sequence.GetBounds()
	return row{
		"seqtypid": newInt(sequence.GetType().OID()), "data_type": types.NewText(sequence.GetType().String()),
		"seqstart": newInt(sequence.Start), "start_value": newInt(sequence.Start),
		"seqincrement": newInt(sequence.Increment), "increment_by": newInt(sequence.Increment),
		"seqmin": newInt(low), "min_value": newInt(low), "seqmax": newInt(high), "max_value": newInt(high),
		"seqcycle": types.NewBool(sequence.Cycles), "cycle": types.NewBool(sequence.Cycles),
	}
}

// listStandardSequence omits the sequence of an identity column, as PostgreSQL does.
func listStandardSequence(objects *Objects, table *numberedTable) []row {
	entry, isObject := table.entry.(*catalog.Object)
	if !isObject || entry.Sequence == nil || objects.isIdentitySequence(entry) {
		return nil
	}
	return []row{describeStandardSequence(entry.Sequence)}
}

func (o *Objects) isIdentitySequence(sequence *catalog.Object) bool {
	table, position := o.catalog.FindOwningColumn(sequence)
	return sequence.IsInTable && !table.Columns[position].SequenceObject.IsSerial
}

func describeStandardSequence(sequence *catalog.Sequence) row {
	low, high := sequence.GetBounds()
	format := func(value int64) types.Datum { return types.NewText(strconv.FormatInt(value, 10)) }
	return row{
		"data_type": types.NewText(sequence.GetType().String()), "start_value": format(sequence.Start), "increment": format(sequence.Increment),
		"minimum_value": format(low), "maximum_value": format(high), "cycle_option": newYesOrNo(sequence.Cycles),
	}
}

func listSequenceStates(objects *Objects, ctx *expr.Context) (rows []row, err error) {
	const rowBytes = 2048
	source, sequences := ctx.Session.(Source), objects.catalog.ListSequences()
	if err := ctx.Retain(rowBytes * len(sequences)); err != nil {
		return nil, err
	}
	for _, sequence := range sequences {
		state := describeSequence(sequence.Sequence)
		state["schemaname"], state["sequencename"] = types.NewText(sequence.GetSchemaName()), types.NewText(sequence.Name)
		state["sequenceowner"] = types.NewText(getRoleName(objects.catalog, sequence.GetOwnerID()))
		value, isCalled, err := source.GetLastValue(sequence.ID)
		if err != nil && !sqlerror.HasCode(err, pgerrcode.InsufficientPrivilege) {
			return nil, err
		}
		if isCalled {
			state["last_value"] = newInt(value)
		}
		rows = append(rows, state)
	}
	return rows, nil
}

// NewSequenceRelation returns the one-row relation that a sequence is in FROM.
func NewSequenceRelation(sequenceID uint32) *Relation {
	return newSessionRelation("last_value int8, log_cnt int8 0, is_called bool", func(ctx *expr.Context) ([]row, error) {
		value, isCalled, err := ctx.Session.(Source).GetLastValue(sequenceID)
		return []row{{"last_value": newInt(value), "is_called": types.NewBool(isCalled)}}, err
	}, keepRow)
}

func listOwnedSequence(table *numberedTable) []*catalog.Object {
	if sequence, isObject := table.entry.(*catalog.Object); isObject && sequence.Sequence != nil && len(sequence.Dependencies) > 0 {
		return []*catalog.Object{sequence}
	}
	return nil
}

func describeOwnership(objects *Objects, sequence *catalog.Object) row {
	table, position := objects.catalog.FindOwningColumn(sequence)
	dependencyType := "a"
	if objects.isIdentitySequence(sequence) {
		dependencyType = "i"
	}
	return row{"refobjid": newOID(table.ID), "refobjsubid": newInt(table.GetColumnNumber(position)), "deptype": types.NewText(dependencyType)}
}

// formatSequenceName implements pg_get_serial_sequence.
func formatSequenceName(objects *Objects, values []types.Datum) types.Datum {
	entry, _ := objects.catalog.ResolveRelationText(values[0].Text())
	for _, sequence := range objects.catalog.ListSequences() {
		if table, position := objects.catalog.FindOwningColumn(sequence); table != nil && table == entry && table.Columns[position].Name == types.TruncateName(values[1].Text()) {
			return types.NewText(catalog.FormatName(sequence))
		}
	}
	return types.Null
}
