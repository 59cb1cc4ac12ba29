package planner

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// followRelationLiteral makes a view depend on the relation that node, the operand of a cast to regclass, names as a literal.
// It returns the operand with the current name.
func (b *binder) followRelationLiteral(node *pg.Node) *pg.Node {
	literal := node.GetAConst().GetSval()
	if literal == nil || b.stored == nil || b.catalog == nil {
		return node
	}
	if b.stored.isBeingDefined {
		if entry, _ := b.catalog.ResolveRelationText(literal.Sval); entry != nil {
			b.stored.qualifyLater(func() {
				literal.Sval = catalog.FormatName(entry)
				count := len(b.stored.dependencies)
				if b.stored.addDependency(entry); len(b.stored.dependencies) > count {
					b.stored.dependencies[count].IsLiteral = true
				}
			})
		}
	} else if dependency := catalog.FindDependency(b.stored.dependencies, literal.Sval); dependency != nil {
		return pg.MakeAConstStrNode(catalog.FormatName(b.catalog.GetEntry(dependency.ID)), noLocation)
	}
	return node
}
