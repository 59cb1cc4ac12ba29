package plancache

import (
	"slices"
	"strings"
	"unsafe"
	"weak"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// Statement is one parsed statement. It belongs to one session, which may keep it as a prepared statement.
type Statement[C comparable] struct {
	// Text is the text of the statement alone.
	Text string

	// template is nil after Weaken, which sets weakTemplate and cache instead.
	template     *template[C]
	weakTemplate weak.Pointer[template[C]]
	cache        *Cache[C]
	// queryText is the whole query string, with Text at offset.
	queryText string
	offset    int
	literals  []parser.Literal
}

// fixedLiteral is a literal whose value is part of a plan.
type fixedLiteral struct {
	index int
	text  string
}

func newStatement[C comparable](t *template[C], text string, literals []parser.Literal) Statement[C] {
	// Only literals differ in length between the two query strings.
	getShift := func(literalCount int) int {
		if literalCount == 0 {
			return 0
		}
		return int(literals[literalCount-1].End - t.entry.literals[literalCount-1].End)
	}
	start, end := t.Offset+getShift(t.firstLiteral), t.Offset+len(t.Text)+getShift(t.endLiteral)
	return Statement[C]{Text: text[start:end], template: t, queryText: text, offset: start, literals: literals}
}

// GetOffset returns where Text starts in the query string.
func (s *Statement[C]) GetOffset() int { return s.offset }

// GetTreeBytes estimates the size of the statement's syntax tree.
func (s *Statement[C]) GetTreeBytes() int {
	e := s.template.entry
	return e.unitBytes*len(s.template.Text)/len(e.text) + len(s.Text)
}

// Weaken lets the cache free the tree and the plans of the only statement of a query string, and returns the
// size of what remains. Only GetPlan, which parses again if it must, and AppendLiterals may follow.
func (s *Statement[C]) Weaken() (sizeBytes int) {
	s.cache, s.weakTemplate = s.template.entry.cache, weak.Make(s.template)
	s.template = nil
	return len(s.queryText) + cap(s.literals)*int(unsafe.Sizeof(parser.Literal{}))
}

func (s *Statement[C]) restoreTemplate(memory expr.Memory) error {
	s.template = s.weakTemplate.Value()
	if s.template != nil {
		return nil
	}
	statements, err := s.cache.Parse(nil, s.queryText, memory)
	if err == nil {
		s.template = statements[0].template
		s.weakTemplate = weak.Make(s.template)
	}
	return err
}

// IsPlannable reports whether the statement is a SELECT, VALUES, INSERT, UPDATE or DELETE.
func (s *Statement[C]) IsPlannable() bool { return parser.IsPlannable(s.template.Node) }

// GetNode returns the syntax tree, which the caller must not change. It may parse a plannable
// statement again, so the path that executes one does not call it.
func (s *Statement[C]) GetNode() (*pg.Node, error) {
	t := s.template
	// Errors in transaction control have no position, so its tree serves at any offset.
	if s.Text == t.Text && (s.offset == t.Offset || t.Node.GetTransactionStmt() != nil) {
		return t.Node, nil
	}
	parseCounter.Inc()
	statements, err := parser.Parse(padText(s.Text, s.offset))
	if err != nil {
		return nil, err
	}
	return statements[0].Node, nil
}

// padText returns text at offset, so that the locations in its tree are those of the query string.
func padText(text string, offset int) string {
	return strings.Repeat(" ", offset) + text
}

// GetPlan returns the plan of a plannable statement under schema. It costs a few comparisons when
// the plan is cached. memory pays for parsing and planning.
func (s *Statement[C]) GetPlan(schema *catalog.Catalog, parameterTypes []types.Type, memory expr.Memory) (*Plan[C], error) {
	if s.template == nil {
		if err := s.restoreTemplate(memory); err != nil {
			return nil, err
		}
		defer func() { s.template = nil }()
	}
	isCurrent := func(plan *Plan[C]) bool {
		return slices.Equal(plan.declaredTypes, parameterTypes) && plan.IsCurrent(schema)
	}
	for _, plan := range s.template.listVariants() {
		if isCurrent(plan) && s.hasLiterals(plan.fixedLiterals) {
			return plan, nil
		}
	}
	plan, err := s.buildPlan(schema, parameterTypes, memory)
	if err != nil {
		return nil, err
	}
	s.template.addVariant(plan)
	return plan, nil
}

func (s *Statement[C]) getLiteralText(index int) string {
	return s.queryText[s.literals[index].Start:s.literals[index].End]
}

func (s *Statement[C]) hasLiterals(expected []fixedLiteral) bool {
	for _, literal := range expected {
		if s.getLiteralText(literal.index) != literal.text {
			return false
		}
	}
	return true
}

func (s *Statement[C]) buildPlan(schema *catalog.Catalog, parameterTypes []types.Type, memory expr.Memory) (*Plan[C], error) {
	planCounter.Inc()
	// GetNode may parse the statement again.
	if err := memory.ReserveTotal(2 * s.GetTreeBytes()); err != nil {
		return nil, err
	}
	node, err := s.GetNode()
	if err != nil {
		return nil, err
	}
	t := s.template
	var plan *Plan[C]
	if t.firstLiteral < t.endLiteral && len(parameterTypes) == 0 {
		// A parameter cannot stand for a literal everywhere. Planning with constants then either
		// succeeds or gives the error that PostgreSQL would.
		plan, _ = t.entry.cache.BuildPlan(schema, node, planner.Options{Memory: memory, Literals: s.literals, Text: s.queryText})
	}
	parameterTypes = slices.Clone(parameterTypes)
	if plan == nil {
		plan, err = t.entry.cache.BuildPlan(schema, node, planner.Options{Memory: memory, ParameterTypes: parameterTypes})
		if err != nil {
			return nil, err
		}
	}
	plan.owner, plan.declaredTypes = t, parameterTypes
	if len(s.queryText) > t.entry.unitBytes {
		// The function would keep a text with far longer literals than the cache has counted.
		plan.buildWithValues = nil
	}
	plan.literalBytes = 2 * len(s.Text)
	isParameter := make([]bool, t.endLiteral-t.firstLiteral)
	for _, literal := range plan.Literals {
		isParameter[literal.LiteralIndex-t.firstLiteral] = !plan.FixedLiterals[literal.LiteralIndex]
	}
	for index := t.firstLiteral; index < t.endLiteral; index++ {
		if isParameter[index-t.firstLiteral] {
			plan.literalBytes -= 2 * len(s.getLiteralText(index))
		} else {
			plan.fixedLiterals = append(plan.fixedLiterals, fixedLiteral{index, strings.Clone(s.getLiteralText(index))})
		}
	}
	return plan, nil
}

// AppendLiterals appends the values of the statement's literals to ctx.Parameters, which holds the
// client's len(plan.ParameterTypes) parameters. It is called before each execution.
func (s *Statement[C]) AppendLiterals(plan *Plan[C], ctx *expr.Context) error {
	for i := range plan.Literals {
		parameter := &plan.Literals[i]
		if err := parameter.AppendValues(ctx, s.queryText, s.literals[parameter.LiteralIndex]); err != nil {
			return err
		}
	}
	return nil
}
