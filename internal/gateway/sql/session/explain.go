package session

import (
	"encoding/json"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

var mutationNames = [...]string{planner.Insert: "Insert", planner.Update: "Update", planner.Delete: "Delete"}

type explainOptions struct{ isAnalyzed, hasEstimates, isJSON bool }

func parseExplainOptions(elements []*pg.Node) (options explainOptions, err error) {
	options.hasEstimates = true
	for _, element := range elements {
		switch option := element.GetDefElem(); option.Defname {
		case "analyze":
			options.isAnalyzed, err = parseBooleanOption(option)
		case "costs":
			options.hasEstimates, err = parseBooleanOption(option)
		case "format":
			format := ddl.FormatOptionValue(option.Arg)
			options.isJSON = format == "json"
			if format != "text" && !options.isJSON {
				err = sqlerror.NewUnsupported("EXPLAIN (FORMAT " + format + ")")
			}
		case "verbose", "timing", "summary", "buffers", "settings", "generic_plan":
			// The output has one level of detail.
		default:
			err = sqlerror.Newf(pgerrcode.SyntaxError, `unrecognized EXPLAIN option "%s"`, option.Defname)
		}
		if err != nil {
			break
		}
	}
	return options, err
}

func parseBooleanOption(option *pg.DefElem) (bool, error) {
	if option.Arg == nil {
		return true, nil
	}
	flag, err := types.ParseText(types.Bool, ddl.FormatOptionValue(option.Arg), &types.Environment{})
	return flag.Bool(), err
}

func (o explainOptions) getColumns() []planner.ResultColumn {
	if o.isJSON {
		return []planner.ResultColumn{{Name: "QUERY PLAN", Type: types.Text, IsJSON: true}}
	}
	return newTextColumns("QUERY PLAN")
}

func (p *portal) runExplain(prepared *preparedStatement, node *pg.ExplainStmt, isLast bool) error {
	options, err := parseExplainOptions(node.Options)
	if err != nil {
		return err
	}
	if execution := node.Query.GetExecuteStmt(); execution != nil {
		prepared, err = p.bindArguments(execution)
		if err != nil {
			return err
		}
	}
	// Without values for its parameters, a statement shows the plan for typical ones.
	plan, err := p.statements.getPlan(prepared, &p.planMemory)
	if err == nil && (options.isAnalyzed || len(plan.ParameterTypes) <= p.parameterCount) {
		plan, err = p.getExecutablePlan(prepared)
	}
	if err != nil {
		return err
	}
	explanation := plan.Compiled.program.GetExplanation(options.hasEstimates)
	if options.isAnalyzed {
		startTime := time.Now()
		query, err := p.analyzeQuery(plan, isLast)
		if err != nil {
			return err
		}
		duration := time.Since(startTime)
		explanation = query.GetExplanation(options.hasEstimates)
		explanation.Milliseconds = duration.Seconds() * 1000
	}
	explanation.Operation = p.describeMutation(plan.Statement)
	p.explainParts(plan, &explanation, options.hasEstimates)
	p.command, p.rowCount = "EXPLAIN", NoRowCount
	p.columns = options.getColumns()
	if !options.isJSON {
		return p.holdTextRows(explanation.FormatLines()...)
	}
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode([]exec.Explanation{explanation}); err != nil {
		return err
	}
	return p.holdTextRows(strings.TrimSpace(text.String()))
}

// describeMutation returns "" for a statement without a Mutation.
func (p *portal) describeMutation(statement *planner.Statement) string {
	if statement.Mutation == nil {
		return ""
	}
	return mutationNames[statement.Kind] + " on " + statement.Mutation.Table.Name + p.describeEscrowLock(statement.Mutation.Escrow)
}

// describeEscrowLock says which lock an update of an escrow column takes. update may be nil.
func (p *portal) describeEscrowLock(update *planner.Escrow) string {
	switch {
	case update == nil:
		return ""
	case update.IneligibilityReason != "":
		return " (row lock: " + update.IneligibilityReason + ")"
	case !p.transaction.IsReadCommitted():
		return " (row lock: the isolation level is above READ COMMITTED)"
	}
	return " (escrow)"
}

// analyzeQuery runs plan, discards its rows and returns the closed query.
func (p *portal) analyzeQuery(plan *cachedPlan, isLast bool) (*exec.Query, error) {
	query, err := p.openQuery(plan, true)
	if err != nil {
		return nil, err
	}
	p.query, p.analyzedParts = query, map[*planner.Part]*exec.Query{}
	if isWriting(plan) {
		err = p.runWrites(plan, false, isLast)
	} else {
		err = p.discardRows()
	}
	p.closeQuery()
	return query, err
}

// discardRows reads the remaining rows, and sets their number as the row count.
func (p *portal) discardRows() error {
	for p.rowCount = 0; ; p.rowCount++ {
		if row, err := p.readRow(); row == nil {
			return err
		}
	}
}
