package planner

import (
	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// checkRecursiveReference refuses a reference to the working table where the absence of a row matters, since that table has
// only the rows of the previous iteration. A view that has one keeps its meaning, also through a dump.
func (b *binder) checkRecursiveReference(common *commonTable, reference *pg.RangeVar) error {
	if common.workingTable == nil || b.options.IsDumpedView || b.stored != nil && !b.stored.isNewView {
		return nil
	}
	finder := referenceFinder{reference: reference}
	finder.visitSelect(common.definition.Rarg, "")
	if finder.construct == "" {
		return nil
	}
	return newError(reference.Location, pgerrcode.InvalidRecursion, `recursive reference to query "%s" must not appear within %s`, common.name, finder.construct)
}

// referenceFinder finds the innermost construct around reference that does not allow it.
type referenceFinder struct {
	reference *pg.RangeVar
	construct string
}

func (f *referenceFinder) visitSelect(node *pg.SelectStmt, construct string) {
	if node.Larg == nil {
		syntaxtree.Walk(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: node}}, func(child *pg.Node) bool {
			return child.GetSelectStmt() == node || f.visitNode(child, construct)
		})
		return
	}
	for _, definition := range node.WithClause.GetCtes() {
		f.visitTree(definition, construct)
	}
	left, right := construct, construct
	switch {
	case node.Op == pg.SetOperation_SETOP_INTERSECT && node.All:
		left, right = "INTERSECT", "INTERSECT"
	case node.Op == pg.SetOperation_SETOP_EXCEPT && node.All:
		left, right = "EXCEPT", "EXCEPT"
	case node.Op == pg.SetOperation_SETOP_EXCEPT:
		right = "EXCEPT"
	}
	f.visitSelect(node.Larg, left)
	f.visitSelect(node.Rarg, right)
}

func (f *referenceFinder) visitTree(root *pg.Node, construct string) {
	syntaxtree.Walk(root, func(node *pg.Node) bool { return f.visitNode(node, construct) })
}

// visitNode reports whether the children of node remain to be visited.
func (f *referenceFinder) visitNode(node *pg.Node, construct string) bool {
	switch node := node.Node.(type) {
	case *pg.Node_RangeVar:
		// The binder may have copied the reference.
		if node.RangeVar.Location == f.reference.Location && node.RangeVar.Relname == f.reference.Relname {
			f.construct = construct
		}
	case *pg.Node_SelectStmt:
		f.visitSelect(node.SelectStmt, construct)
	case *pg.Node_SubLink:
		f.visitTree(node.SubLink.Testexpr, construct)
		f.visitTree(node.SubLink.Subselect, "a subquery")
	case *pg.Node_JoinExpr:
		join, left, right := node.JoinExpr, construct, construct
		if join.Jointype == pg.JoinType_JOIN_RIGHT || join.Jointype == pg.JoinType_JOIN_FULL {
			left = "an outer join"
		}
		if join.Jointype == pg.JoinType_JOIN_LEFT || join.Jointype == pg.JoinType_JOIN_FULL {
			right = "an outer join"
		}
		f.visitTree(join.Larg, left)
		f.visitTree(join.Rarg, right)
		f.visitTree(join.Quals, construct)
	default:
		return true
	}
	return false
}
