package plancache

import (
	"slices"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/statistics"
)

// Plan is a planned statement and its compiled form.
type Plan[C comparable] struct {
	*planner.Statement
	Compiled C

	catalogVersion uint64
	nameScope      catalog.NameScope
	declaredTypes  []types.Type
	fixedLiterals  []fixedLiteral
	// literalBytes bounds the size of the constants that the plan has taken from its text.
	literalBytes int
	// references is empty unless other estimates could give another plan.
	references []statistics.Reference
	// owner is the cached statement that accounts for the plan, or nil.
	owner *template[C]
	// buildWithValues plans the statement again for one execution. It is nil without probes.
	buildWithValues func(*expr.Context, expr.Memory) (*Plan[C], error)
	// specializations is replaced as a whole.
	specializations atomic.Pointer[specializationSet[C]]
}

// BuildPlan plans a statement without caching it.
func (c *Cache[C]) BuildPlan(schema *catalog.Catalog, node *pg.Node, options planner.Options) (*Plan[C], error) {
	plan := &Plan[C]{catalogVersion: schema.Version, nameScope: schema.GetNameScope()}
	// Specializations use the same estimates, so that they agree on the classes.
	estimates := map[*catalog.Table]*catalog.Statistics{}
	options.GetStatistics = func(table *catalog.Table) *catalog.Statistics {
		if _, found := estimates[table]; !found {
			var reference statistics.Reference
			estimates[table], reference = c.statistics.Get(table)
			plan.references = append(plan.references, reference)
		}
		return estimates[table]
	}
	if err := c.completePlan(plan, schema, node, options); err != nil {
		return nil, err
	}
	if !plan.DependsOnStatistics {
		plan.references = nil
	}
	if len(plan.Probes) > 0 {
		plan.specializations.Store(&specializationSet[C]{})
		options.Memory = nil // The plan must not keep a session.
		plan.buildWithValues = func(ctx *expr.Context, memory expr.Memory) (*Plan[C], error) {
			specialized, options := &Plan[C]{}, options
			options.Values, options.Memory = ctx, memory
			return specialized, c.completePlan(specialized, schema, node, options)
		}
	}
	plan.useEstimates()
	return plan, nil
}

func (c *Cache[C]) completePlan(plan *Plan[C], schema *catalog.Catalog, node *pg.Node, options planner.Options) (err error) {
	plan.Statement, err = planner.Build(schema, node, options)
	if err == nil {
		plan.Compiled, err = c.compile(plan.Statement)
	}
	return err
}

// IsCurrent reports whether the plan was made with schema and with the newest estimates.
func (p *Plan[C]) IsCurrent(schema *catalog.Catalog) bool {
	return p.catalogVersion == schema.Version && p.nameScope.IsEqual(schema.GetNameScope()) && p.useEstimates()
}

// useEstimates keeps the estimates of the plan refreshed, and reports whether they are the newest.
func (p *Plan[C]) useEstimates() bool {
	return !slices.ContainsFunc(p.references, func(reference statistics.Reference) bool { return !reference.Use() })
}
