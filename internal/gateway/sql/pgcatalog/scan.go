package pgcatalog

import (
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Scan produces the rows of a Relation. It implements plan.Generator.
type Scan struct {
	Name     string
	Relation *Relation
	// Slots has the slot of each column.
	Slots   []int
	Objects *Objects
	// key, unless it is nil, is an OID or a name. Rows about other tables may be left out.
	key expr.Expr
	// columnNumber, unless it is nil, lets rows about other columns be left out.
	columnNumber expr.Expr
}

// Start implements plan.Generator.
func (s *Scan) Start(ctx *expr.Context, input []types.Datum) (func([]types.Datum) (bool, error), error) {
	nextRow, err := s.startRows(ctx, input)
	return func(output []types.Datum) (bool, error) {
		values := nextRow()
		for i, column := range s.Relation.Columns {
			value, isSet := values[column.Name]
			if !isSet {
				value = column.constant
			}
			output[s.Slots[i]] = value
		}
		return values != nil, nil
	}, err
}

func (s *Scan) startRows(ctx *expr.Context, input []types.Datum) (rowIterator, error) {
	if s.Relation.listTableRows == nil {
		return s.Relation.startScan(s.Objects, ctx)
	}
	tables, err := s.listTables(ctx, input)
	objects := *s.Objects
	objects.hasISOIntervals, objects.principal = ctx.HasISOIntervals, ctx.Session.(Source).GetPrincipal()
	if s.columnNumber != nil && err == nil {
		var number types.Datum
		if number, err = s.columnNumber.Eval(ctx, input); !number.IsNull() {
			objects.columnNumber = number.Int()
		}
	}
	var rows []row
	return func() (next row) {
		for len(rows) == 0 && len(tables) > 0 {
			if s.Relation.isListed(objects.principal, tables[0].entry) {
				rows = s.Relation.listTableRows(&objects, tables[0])
			}
			tables = tables[1:]
		}
		if len(rows) > 0 {
			next, rows = rows[0], rows[1:]
		}
		return next
	}, err
}

func (s *Scan) listTables(ctx *expr.Context, input []types.Datum) ([]*numberedTable, error) {
	if s.key == nil {
		return s.Objects.tables, nil
	}
	key, err := s.key.Eval(ctx, input)
	if key.IsBytes() {
		return s.Objects.byName[key.Text()], err
	}
	found := s.Objects.byOID[key.Int()]
	if found.table == nil {
		found = s.Objects.findConstraint(key.Int()).object
	}
	if found.table == nil {
		return nil, err
	}
	return []*numberedTable{found.table}, err
}

// ListExpressions implements plan.Generator.
func (s *Scan) ListExpressions() []expr.Expr { return []expr.Expr{s.key, s.columnNumber} }

func (s *Scan) String() string {
	if s.key == nil {
		return s.Name
	}
	return s.Name + " for " + s.key.String()
}

func listSlots(root expr.Expr) (slots []int) {
	expr.Walk(root, func(node expr.Expr) bool {
		if column, isColumn := node.(*expr.Column); isColumn {
			slots = append(slots, column.Slot)
		}
		return true
	})
	return slots
}
