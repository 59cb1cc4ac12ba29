package planner

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// withGuard returns the scope of a branch of CASE or COALESCE. The branch is evaluated unless one of
// the tests before it is true, and only if its own test, which may be nil, is.
func (s scope) withGuard(listTests func() (earlier []expr.Expr, own expr.Expr, err error)) *scope {
	buildOuter := s.buildGuard
	s.allowsSetFunctions, s.isShortCircuit = false, false
	s.buildGuard = func() (expr.Expr, error) {
		earlier, guard, err := listTests()
		if guard == nil {
			guard = expr.NewBoolean(true)
		}
		if len(earlier) > 0 && err == nil {
			guard, err = expr.NewCase(nil, earlier, slices.Repeat([]expr.Expr{expr.NewBoolean(false)}, len(earlier)), guard)
		}
		if err != nil || buildOuter == nil {
			return guard, err
		}
		outer, err := buildOuter()
		if err != nil {
			return nil, err
		}
		return expr.NewCase(nil, []expr.Expr{outer}, []expr.Expr{guard}, nil)
	}
	return &s
}

// withoutSetFunctions returns the scope of the first test of CASE or COALESCE, which needs no guard of its own.
func (s scope) withoutSetFunctions() *scope {
	s.allowsSetFunctions = false
	return &s
}

// guardByCondition returns the scope of expressions that are evaluated only where node, which may be nil, is true. The
// returned function binds node once. Unless a guard needs it earlier, that follows those expressions, as in PostgreSQL.
func (b *binder) guardByCondition(s *scope, node *pg.Node, clause string) (*scope, func() (expr.Expr, error)) {
	if node == nil {
		return s, func() (expr.Expr, error) { return nil, nil }
	}
	var condition expr.Expr
	bind := func() (_ expr.Expr, err error) {
		if condition == nil {
			condition, err = b.bindPredicate(s.withClause(clause), node, clause)
		}
		return condition, err
	}
	return s.withGuard(func() (_ []expr.Expr, _ expr.Expr, err error) {
		if _, err = bind(); err == nil {
			err = b.shareVolatileValue(s, &condition)
		}
		return nil, condition, err
	}), bind
}

// getTermScope returns the scope of the term of an AND or an OR that follows earlier. Its guard ends before
// the first term that reads a window. changesSetting reports that one of earlier calls set_config.
func (b *binder) getTermScope(s *scope, earlier []expr.Expr, isConjunction, changesSetting bool) *scope {
	result := s.withGuard(func() (tests []expr.Expr, _ expr.Expr, err error) {
		for i := 0; i < len(earlier) && err == nil && !s.readsWindow(earlier[i]); i++ {
			if logical.IsVolatile(earlier[i]) {
				termScope := b.getTermScope(s, earlier[:i], isConjunction, slices.ContainsFunc(earlier[:i], expr.ChangesSetting))
				err = b.shareVolatileValue(termScope, &earlier[i])
			}
			tests = append(tests, earlier[i])
			if isConjunction {
				tests[i] = &expr.Not{Operand: earlier[i]}
			}
		}
		return tests, nil, err
	})
	result.allowsSetFunctions, result.isShortCircuit = s.allowsSetFunctions, (s.isShortCircuit || s.buildGuard == nil) && !changesSetting
	return result
}

// shareVolatileValue replaces a volatile value of s by a slot, so that a guard can read it without evaluating it again.
func (b *binder) shareVolatileValue(s *scope, value *expr.Expr) error {
	if !logical.IsVolatile(*value) {
		return nil
	}
	guarded, err := b.guardValue(s, *value)
	if err == nil {
		*value = b.slots.Define(s.block, (*value).String(), guarded)
	}
	return err
}

// guardValue returns value for a definition, which is evaluated for all rows, whatever the guard of s.
func (b *binder) guardValue(s *scope, value expr.Expr) (expr.Expr, error) {
	if s.buildGuard == nil || !expr.CanFail(value) && !logical.IsVolatile(value) {
		return value, nil
	}
	guard, err := s.buildGuard()
	if err != nil || isTrue(guard) || s.readsWindow(guard) {
		return value, err
	}
	guarded, err := expr.NewCase(nil, []expr.Expr{guard}, []expr.Expr{value}, expr.NewConstant(types.Null, value.Type()))
	b.collations[guarded] = b.collations[value]
	return guarded, err
}

// guardScalarSubquery is guardSubquery, but leaves an uncorrelated aggregate that cannot fail to run once.
func (b *binder) guardScalarSubquery(s *scope, query *logical.Query) (*logical.Query, error) {
	if s.buildGuard == nil {
		return query, nil
	}
	runsOnce := !isCorrelated(query)
	// A guard would keep the value from being the bound of an index scan.
	if s.isShortCircuit && runsOnce && !query.IsVolatile() {
		return query, nil
	}
	if (s.isShortCircuit || runsOnce) && query.IsScalarAggregate() && !query.CanFail() && !dependsOnEvaluationOrder(query) {
		return query, nil
	}
	return b.guardSubquery(s, query)
}

func isCorrelated(query *logical.Query) bool {
	inputs, _ := (&logical.Relation{Query: query}).GetSlots()
	return !inputs.IsEmpty()
}

func isTrue(guard expr.Expr) bool {
	constant, isConstant := guard.(*expr.Constant)
	return isConstant && constant.Value.Bool()
}

// readsWindow reports whether guard needs the result of a window, which all subqueries of its level precede.
func (l *level) readsWindow(guard expr.Expr) bool {
	return logical.GetInputSlots(guard).Intersects(l.windowSlots)
}

// dependsOnEvaluationOrder reports whether query has a side effect, or reads a setting that its guard may change.
func dependsOnEvaluationOrder(query *logical.Query) bool {
	return query.IsVolatile() || query.ContainsExpression(expr.ReadsSetting)
}

// guardSubquery keeps a subquery, which is a step before its expression, from running and perhaps
// failing for a branch that is not taken.
func (b *binder) guardSubquery(s *scope, query *logical.Query) (*logical.Query, error) {
	guard, err := s.buildGuard()
	if err != nil || isTrue(guard) {
		return query, err
	}
	// The guard must come before the conditions of query that read none of its relations.
	query.IsMaterialized = true
	return &logical.Query{Relations: []*logical.Relation{{Query: query}}, Conditions: []expr.Expr{b.slots.Define(s.block, "is taken", guard)}}, nil
}

func (b *binder) bindCase(s *scope, node *pg.CaseExpr) (expr.Expr, error) {
	operand, err := b.bindExpression(s, node.Arg)
	if err != nil {
		return nil, err
	}
	var conditions, results []expr.Expr
	// getScope returns the scope after earlierCount conditions, and with a further one if hasOwn is set.
	var getScope func(earlierCount int, hasOwn bool) *scope
	getScope = func(earlierCount int, hasOwn bool) *scope {
		if earlierCount == 0 && !hasOwn {
			return s.withoutSetFunctions()
		}
		return s.withGuard(func() (tests []expr.Expr, own expr.Expr, err error) {
			err = b.shareVolatileValue(s, &operand)
			for i := 0; i < earlierCount || i == earlierCount && hasOwn; i++ {
				err = cmp.Or(err, b.shareVolatileValue(getScope(i, false), &conditions[i]))
				test := conditions[i]
				if operand != nil && err == nil {
					test, err = expr.NewOperator("=", operand, test)
				}
				tests = append(tests, test)
			}
			if hasOwn {
				own = tests[earlierCount]
			}
			return tests[:earlierCount], own, err
		})
	}
	for i, element := range node.Args {
		branch := element.GetCaseWhen()
		var condition expr.Expr
		if operand == nil {
			condition, err = b.bindPredicate(getScope(i, false), branch.Expr, "CASE/WHEN")
		} else {
			condition, err = b.bindExpression(getScope(i, false), branch.Expr)
		}
		if err != nil {
			return nil, err
		}
		conditions = append(conditions, condition)
		result, err := b.bindExpression(getScope(i, true), branch.Result)
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	otherwise, err := b.bindExpression(getScope(len(conditions), false), node.Defresult)
	if err != nil {
		return nil, err
	}
	return expr.NewCase(operand, conditions, results, otherwise)
}

func (b *binder) bindCoalesce(s *scope, nodes []*pg.Node) (expr.Expr, error) {
	var arguments []expr.Expr
	var getScope func(earlierCount int) *scope
	getScope = func(earlierCount int) *scope {
		if earlierCount == 0 {
			return s.withoutSetFunctions()
		}
		return s.withGuard(func() (tests []expr.Expr, own expr.Expr, err error) {
			for i := 0; i < earlierCount && err == nil; i++ {
				// A parameter must not get its type from the test.
				if arguments[i].Type() != types.Unknown {
					shareError := b.shareVolatileValue(getScope(i), &arguments[i])
					test, testError := expr.NewNullTest(arguments[i], true)
					tests, err = append(tests, test), cmp.Or(shareError, testError)
				}
			}
			return tests, nil, err
		})
	}
	for i, node := range nodes {
		argument, err := b.bindExpression(getScope(i), node)
		if err != nil {
			return nil, err
		}
		arguments = append(arguments, argument)
	}
	return expr.NewFunction("coalesce", arguments)
}
