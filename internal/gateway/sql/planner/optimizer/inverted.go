package optimizer

import (
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/span"
)

// termSelectivity is the guess for one of termOperators. Terms have no statistics.
const termSelectivity = 0.002

var termOperators = []string{"@>", "<@", "&&", "@@", "?", "?|", "?&"}

// listInvertedChoices returns the ways to read an inverted index, which all have the order of the primary key.
func (g *joinGraph) listInvertedChoices(facts *tableFacts, index *catalog.Index) []*joinChoice {
	adapted, _ := g.adaptToIndex(facts, index)
	if adapted == nil || facts.isSingleRow {
		return nil
	}
	// The entries hold no value of an expression, so the scan has the original conditions.
	scan := span.TermMatcher{
		Table: facts.table, Layout: index.Layout, Sources: adapted.view.keys, Prover: g.newProver(),
		IsKnown: func(operand expr.Expr) bool { return g.isKnownBefore(facts.node, operand) },
	}.Derive(facts.predicates)
	if scan == nil {
		return nil
	}
	return g.listScanChoices(facts, index, scan)
}
