package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
)

// rowRepair makes the rows and the definition of a table agree. Rows can follow a schema change that meta has lost, or precede
// one that it has kept. A constraint yields to the rows, and a value to its type.
type rowRepair struct {
	*indexRepair
	// validChecks has, by name, a copy of the table with only that constraint.
	validChecks map[string]*mutation.Table
	// violatedChecks has names, and nullColumns has the positions of NOT NULL columns, as keys.
	violatedChecks, nullColumns sync.Map
}

func (r *tableRecovery) repairRows(ctx context.Context, table *catalog.Table) error {
	repair := &rowRepair{indexRepair: &indexRepair{tableRecovery: r, table: table, index: table.GetPrimaryIndex()}}
	if err := repair.compileChecks(); err != nil {
		return err
	}
	if err := repair.visitPages(ctx, repair.index, "checking the rows of "+table.GetKey(), repair.conformRows); err != nil {
		return err
	}
	return repeatCall(ctx, func() error { return repair.relaxConstraints(ctx) })
}

// compileChecks counts a constraint that depends on the session or the clock as violated, since nothing here can evaluate it.
func (r *rowRepair) compileChecks() error {
	r.validChecks = map[string]*mutation.Table{}
	for _, check := range r.table.Checks {
		if check.IsNotValid {
			continue
		}
		single := r.table.Clone()
		single.Checks = []catalog.Check{check}
		for position := range single.Columns {
			single.Columns[position].NotNull = false
		}
		compiled, err := mutation.Compile(single)
		if err != nil {
			return err
		}
		if len(compiled.ListMutableChecks()) > 0 {
			r.violatedChecks.Store(check.Name, true)
		} else {
			r.validChecks[check.Name] = compiled
		}
	}
	return nil
}

// conformRows also removes the values of unknown columns, whose positions would be assigned again.
func (r *rowRepair) conformRows(ctx context.Context, _ *kv.Reader, rows []keyValue) error {
	deriver, err := newEntryDeriver(r.table, r.index)
	if err != nil {
		return err
	}
	var deletedKeys [][]byte
	var rewritten []keyValue
	row, evaluation := deriver.row, &expr.Context{}
	for _, stored := range rows {
		if err := deriver.decoder.Decode(stored.key, stored.value, row, new([]byte)); err != nil {
			return err
		}
		isChanged, isKept, err := r.conformValues(row)
		if err != nil {
			return err
		}
		if !isKept {
			deletedKeys = append(deletedKeys, stored.key)
			continue
		}
		r.recordViolations(evaluation, row)
		if value := r.index.Layout.AppendValue(nil, row); isChanged || r.recovery.HasOutdatedCatalog && len(value) < len(stored.value) {
			rewritten = append(rewritten, keyValue{stored.key, value})
		}
	}
	if len(deletedKeys)+len(rewritten) == 0 {
		return nil
	}
	return r.commit(ctx, func(_ *kv.Reader, transaction *kv.Transaction) error {
		for _, key := range deletedKeys {
			transaction.Delete(key)
		}
		for _, row := range rewritten {
			transaction.Put(row.key, row.value)
		}
		return nil
	})
}

// conformValues prints and replaces the values of row that their types cannot hold. It gives up the row only if one is in the
// primary key, so a lost transaction has written that key.
func (r *rowRepair) conformValues(row []types.Datum) (isChanged, isKept bool, _ error) {
	var original []types.Datum
	var changes []string
	isKept = true
	for position, column := range r.table.Columns {
		if column.Hidden {
			continue
		}
		value := column.Type.Narrow(row[position])
		if value.IsIdentical(row[position]) {
			continue
		}
		if slices.Contains(r.index.ListKeyPositions(), position) {
			if !value.IsNull() && types.GetComparator(column.Type)(value, row[position]) == 0 {
				continue
			}
			isKept = false
		}
		if original == nil {
			original = slices.Clone(row)
		}
		changes = append(changes, catalog.QuoteName(column.Name)+" = "+formatLiteral(column.Type, value))
		row[position] = value
	}
	if original == nil {
		return false, true, nil
	}
	action := "Deleting"
	if isKept {
		action = "Setting " + strings.Join(changes, ", ") + " in"
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, err := fmt.Fprintf(r.output, "%s a row of %s that needs a lost change of type: %s\n", action, r.table.GetKey(), formatRow(r.table, original))
	return true, isKept, err
}

func (r *rowRepair) recordViolations(evaluation *expr.Context, row []types.Datum) {
	for position := range r.table.Columns {
		if r.table.Columns[position].NotNull && row[position].IsNull() {
			r.nullColumns.Store(position, true)
		}
	}
	for name, compiled := range r.validChecks {
		if _, isViolated := r.violatedChecks.Load(name); !isViolated && compiled.CheckRow(evaluation, row) != nil {
			r.violatedChecks.Store(name, true)
		}
	}
}

// relaxConstraints drops or invalidates those that the rows violate, and prints the statements that restore them.
func (r *rowRepair) relaxConstraints(ctx context.Context) error {
	var actions []string
	err := r.commit(ctx, func(reader *kv.Reader, transaction *kv.Transaction) error {
		schema, err := ddl.DecodeArchivedCatalog(reader.Snapshot().Catalog)
		if err != nil {
			return err
		}
		current, isFound := schema.GetEntry(r.table.ID).(*catalog.Table)
		if !isFound || current.GetPrimaryIndex().ID != r.index.ID {
			return nil // The rows have been dropped or truncated.
		}
		next := current.Clone()
		for position := range next.Columns {
			if _, hasNull := r.nullColumns.Load(position); hasNull && next.Columns[position].NotNull {
				actions = append(actions, dropNotNull(next, position)...)
			}
		}
		for index, check := range next.Checks {
			if _, isViolated := r.violatedChecks.Load(check.Name); isViolated && !check.IsNotValid {
				next.Checks[index].IsNotValid = true
				actions = append(actions, "VALIDATE CONSTRAINT "+catalog.QuoteName(check.Name))
			}
		}
		if len(actions) == 0 {
			return nil
		}
		change, err := ddl.NewTableChange(current, next, true)
		transaction.SetCatalogChange(&metapb.CatalogChange{Tables: []*metapb.TableChange{change}})
		return err
	})
	if err != nil || len(actions) == 0 {
		return err
	}
	fmt.Fprintf(r.output, "Rows of %s may violate constraints, which were dropped or are NOT VALID. Correct the rows, and run:\n", r.table.GetKey())
	for _, action := range actions {
		fmt.Fprintf(r.output, "  %s\n", formatAlterTable(r.table, action))
	}
	return nil
}

// dropNotNull makes a column of a cloned table nullable, and returns the actions that undo it. An identity column becomes serial,
// and an index with the column stops being the replica identity.
func dropNotNull(table *catalog.Table, position int) (actions []string) {
	column := &table.Columns[position]
	column.NotNull, column.NotNullName = false, ""
	if column.Identity != catalog.IdentityNone {
		column.Identity, column.SequenceObject.IsSerial = catalog.IdentityByDefault, true
	}
	actions = append(actions, "ALTER COLUMN "+catalog.QuoteName(column.Name)+" SET NOT NULL")
	if index := table.FindReplicaIdentityIndex(); index != nil && slices.Contains(index.ListKeyPositions(), position) {
		index.IsReplicaIdentity = false
		actions = append(actions, "REPLICA IDENTITY USING INDEX "+catalog.QuoteName(index.Name))
	}
	return actions
}

func formatAlterTable(table *catalog.Table, action string) string {
	return fmt.Sprintf("ALTER TABLE %s.%s %s;", catalog.QuoteName(cmp.Or(table.Schema, "public")), catalog.QuoteName(table.Name), action)
}

// formatRow returns the whole values of row as SQL literals.
func formatRow(table *catalog.Table, row []types.Datum) string {
	var literals []string
	for _, position := range table.ListVisibleColumns() {
		literals = append(literals, formatLiteral(table.Columns[position].Type, row[position]))
	}
	return "(" + strings.Join(literals, ", ") + ")"
}

// formatLiteral accepts a value of a wider type, and one with an unknown enum label, which has no text.
func formatLiteral(dataType types.Type, value types.Datum) string {
	switch {
	case value.IsNull():
		return "NULL"
	case dataType.HasUnknownLabel(value):
		return "<lost label>"
	case dataType.Kind == types.KindFloat4 && !dataType.Narrow(value).IsIdentical(value):
		dataType.Kind = types.KindFloat8
	}
	return "'" + strings.ReplaceAll(types.FormatText(dataType, value), "'", "''") + "'"
}
