package session

import (
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

var (
	explainColumns = newTextColumns("QUERY PLAN")
	mutationNames  = [...]string{planner.Insert: "Insert", planner.Update: "Update", planner.Delete: "Delete"}
)

// parseExplainOptions reports whether the statement is to be executed.
func parseExplainOptions(options []*pg.Node) (isAnalyzed bool, err error) {
	for _, element := range options {
		option := element.GetDefElem()
		switch value := ddl.FormatOptionValue(option.Arg); option.Defname {
		case "analyze":
			isAnalyzed = true
			if option.Arg != nil {
				flag, err := types.ParseText(types.Bool, value, &types.Environment{})
				if isAnalyzed = flag.Bool(); err != nil {
					return false, err
				}
			}
		case "format":
			if value != "text" {
				return false, sqlerror.NewUnsupported("EXPLAIN (FORMAT " + value + ")")
			}
		case "verbose", "costs", "timing", "summary", "buffers", "settings", "generic_plan":
			// The output has one level of detail.
		default:
			return false, sqlerror.Newf(pgerrcode.SyntaxError, `unrecognized EXPLAIN option "%s"`, option.Defname)
		}
	}
	return isAnalyzed, nil
}

func (p *portal) runExplain(prepared *preparedStatement, node *pg.ExplainStmt, isLast bool) error {
	isAnalyzed, err := parseExplainOptions(node.Options)
	if err != nil {
		return err
	}
	if execution := node.Query.GetExecuteStmt(); execution != nil {
		if prepared, err = p.bindArguments(execution); err != nil {
			return err
		}
	}
	// Without values for its parameters, a statement shows the plan for typical ones.
	plan, err := p.statements.getPlan(prepared)
	if err == nil && (isAnalyzed || len(plan.ParameterTypes) <= p.parameterCount) {
		plan, err = p.getExecutablePlan(prepared)
	}
	if err != nil {
		return err
	}
	lines := plan.Compiled.program.Explain()
	if isAnalyzed {
		if lines, err = p.analyzeQuery(plan, isLast); err != nil {
			return err
		}
	}
	if plan.Mutation != nil {
		lines = append([]string{mutationNames[plan.Kind] + " on " + plan.Mutation.Table.Name}, lines...)
	}
	p.command, p.rowCount, p.columns = "EXPLAIN", NoRowCount, explainColumns
	return p.holdTextRows(lines...)
}

// analyzeQuery runs plan, discards its rows and returns its profile.
func (p *portal) analyzeQuery(plan *cachedPlan, isLast bool) ([]string, error) {
	startTime := time.Now()
	query, err := p.openQuery(plan, true)
	if err != nil {
		return nil, err
	}
	p.query = query
	if isWriting(plan) {
		err = p.runWrites(plan, false, isLast)
	} else {
		err = p.discardRows()
	}
	p.closeQuery()
	if err != nil {
		return nil, err
	}
	return append(query.Explain(), fmt.Sprintf("Execution Time: %.3f ms", time.Since(startTime).Seconds()*1000)), nil
}

// discardRows reads the remaining rows, and sets their number as the row count.
func (p *portal) discardRows() error {
	for p.rowCount = 0; ; p.rowCount++ {
		if row, err := p.readRow(); row == nil {
			return err
		}
	}
}
