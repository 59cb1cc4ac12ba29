package session

import (
	"bytes"
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/spill"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// partRows has the results of the parts of the running statement.
type partRows struct {
	byPart  map[*planner.Part]*heldRowOverflow
	cursors map[*planner.PartScan]*spill.ListCursor
}

// ReadPartRow implements planner.PartReader.
func (h functionHost) ReadPartRow(scan *planner.PartScan, index int) ([]types.Datum, error) {
	rows, cursor := h.partRows.byPart[scan.Part], h.partRows.cursors[scan]
	if index >= rows.list.GetLength() {
		return nil, nil
	}
	if cursor == nil {
		cursor = new(rows.list.NewCursor(rows))
		h.partRows.cursors[scan] = cursor
	}
	packed, err := cursor.Read(index)
	if err != nil {
		return nil, err
	}
	return rows.unpackRow(bytes.Clone(packed)), nil
}

// runParts is applyRows for a statement with writes in WITH. p.query is that of the primary statement.
func (p *portal) runParts(plan *cachedPlan, holdsRows bool) error {
	p.partRows = partRows{map[*planner.Part]*heldRowOverflow{}, map[*planner.PartScan]*spill.ListCursor{}}
	defer func() {
		for _, rows := range p.partRows.byPart {
			rows.close()
		}
		p.partRows = partRows{}
	}()
	for index, part := range plan.Parts {
		var err error
		if part.Statement == plan.Statement {
			p.rowCount, _, err = p.applyRows(plan.Statement, plan.Compiled, p.query, p.selectRowSink(holdsRows))
			p.closeQuery()
		} else {
			err = p.runPart(part, plan.Compiled.parts[index], len(plan.Parts))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *portal) runPart(part *planner.Part, compiled *compiledPlan, partCount int) error {
	// The query of the primary statement may be open, and keeps its caches in the context.
	options, context := p.getQueryOptions(true, p.analyzedParts != nil), p.context
	options.Context = &context
	query, err := compiled.program.Start(p.getContext(), options)
	if err != nil {
		return err
	}
	defer func() { p.keyCount += query.Close() }()
	if p.analyzedParts != nil {
		p.analyzedParts[part] = query
	}
	var keepRow func([]types.Datum) error
	if part.IsRead {
		rows := newHeldRowOverflow(p.components)
		rows.maxResidentBytes = p.settings.Current.MemoryBudgetBytes / 4 / partCount
		p.partRows.byPart[part], keepRow = rows, rows.appendRow
	}
	_, _, err = p.applyRows(part.Statement, compiled, query, keepRow)
	return err
}

// explainParts adds the other parts of plan to the explanation of its primary statement, in the order of their execution.
func (p *portal) explainParts(plan *cachedPlan, explanation *exec.Explanation, hasEstimates bool) {
	position := 0
	for index, part := range plan.Parts {
		if part.Statement == plan.Statement {
			position = len(explanation.Steps)
			continue
		}
		inner := plan.Compiled.parts[index].program.GetExplanation(hasEstimates)
		if query := p.analyzedParts[part]; query != nil {
			inner = query.GetExplanation(hasEstimates)
			explanation.AddExecution(inner.ExecutionSummary)
		}
		title := strings.TrimSuffix("WITH "+part.Name+": "+p.describeMutation(part.Statement), ": ")
		explanation.Steps = slices.Insert(explanation.Steps, position, exec.ExplainedStep{Title: title, Steps: inner.Steps})
		position++
	}
}
