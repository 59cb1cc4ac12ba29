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

func (s *Session) runExplain(p *portal, prepared *preparedStatement, node *pg.ExplainStmt, isLast bool) error {
	isAnalyzed, err := parseExplainOptions(node.Options)
	if err != nil {
		return err
	}
	if execution := node.Query.GetExecuteStmt(); execution != nil {
		if prepared, err = s.bindArguments(p, execution); err != nil {
			return err
		}
	}
	// Without values for its parameters, a statement shows the plan for typical ones.
	plan, err := s.getPlan(prepared)
	if err == nil && (isAnalyzed || len(plan.ParameterTypes) <= p.parameterCount) {
		plan, err = s.getExecutablePlan(p, prepared)
	}
	if err != nil {
		return err
	}
	lines := plan.Compiled.program.Explain()
	if isAnalyzed {
		if lines, err = s.analyzeQuery(p, plan, isLast); err != nil {
			return err
		}
	}
	if plan.Mutation != nil {
		lines = append([]string{mutationNames[plan.Kind] + " on " + plan.Mutation.Table.Name}, lines...)
	}
	p.command, p.rowCount, p.columns = "EXPLAIN", NoRowCount, explainColumns
	return s.holdTextRows(&p.held, lines...)
}

// analyzeQuery runs plan, discards its rows and returns its profile.
func (s *Session) analyzeQuery(p *portal, plan *cachedPlan, isLast bool) ([]string, error) {
	startTime := time.Now()
	query, err := s.openQuery(p, plan, true)
	if err != nil {
		return nil, err
	}
	if p.query = query; isWriting(plan) {
		err = s.runWrites(p, plan, false, isLast)
	} else {
		err = s.discardRows(&p.result)
	}
	p.closeQuery()
	if err != nil {
		return nil, err
	}
	return append(query.Explain(), fmt.Sprintf("Execution Time: %.3f ms", time.Since(startTime).Seconds()*1000)), nil
}

// discardRows reads the remaining rows, and sets their number as the row count.
func (s *Session) discardRows(r *result) error {
	for r.rowCount = 0; ; r.rowCount++ {
		if row, err := s.readRow(r); row == nil {
			return err
		}
	}
}
