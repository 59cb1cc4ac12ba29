package planner

import (
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// spellings has, for each unqualified column reference that has been bound, the qualifiers after which it names the same column.
// They let the occurrences of a repeated key differ in their qualifiers.
type spellings map[*pg.ColumnRef][]string

// bindWithSpellings calls bind, which must bind root with a new binder. While a key is not recognized, it calls bind again
// with what the earlier calls have recorded. The first call gets nil, and records nothing.
func bindWithSpellings(root *pg.Node, bind func(spellings) error) error {
	err := bind(nil)
	if !isKeyError(err) || !containsNode(isSubqueryOrVolatile, root) {
		return err
	}
	known, isInRoot := spellings{}, map[*pg.ColumnRef]bool{}
	for _, reference := range listColumnReferences(root) {
		isInRoot[reference] = true
	}
	for count := -1; count < len(known) && isKeyError(err); {
		count = len(known)
		err = bind(known)
		// Each call parses views into new nodes, whose entries would keep the loop from ending.
		maps.DeleteFunc(known, func(reference *pg.ColumnRef, _ []string) bool { return !isInRoot[reference] })
	}
	return err
}

func listColumnReferences(root *pg.Node) (references []*pg.ColumnRef) {
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		if reference := node.GetColumnRef(); reference != nil {
			references = append(references, reference)
		}
		return true
	})
	return references
}

func isKeyError(err error) bool {
	return sqlerror.HasCode(err, pgerrcode.GroupingError) || sqlerror.HasCode(err, pgerrcode.InvalidColumnReference)
}

// recordReference follows the resolution of reference to value in s.
func (known spellings) recordReference(s *scope, reference *pg.ColumnRef, value expr.Expr) {
	if known == nil || len(reference.Fields) > 1 {
		return
	}
	var qualifiers []string
	for outer := s; outer != nil; outer = outer.parent {
		for _, item := range outer.sources {
			if other, _ := s.resolveColumn([]string{item.name, getLastString(reference.Fields)}, noLocation); item.name != "" && other != nil && expr.AreEqual(other, value) {
				qualifiers = append(qualifiers, item.name)
			}
		}
	}
	known[reference] = qualifiers
}

// recordRepetition gives the references in node, which is not bound, the qualifiers of those in the equal tree original.
func (known spellings) recordRepetition(node, original *pg.Node) {
	if known == nil {
		return
	}
	references, originals := listColumnReferences(node), listColumnReferences(original)
	if len(references) != len(originals) {
		return
	}
	for index, reference := range references {
		if qualifiers := known[originals[index]]; qualifiers != nil && len(reference.Fields) == 1 {
			known[reference] = qualifiers
		}
	}
}

// areSameColumn reports whether two references at the same position of equal trees differ only in a redundant qualifier.
func (known spellings) areSameColumn(first, second *pg.ColumnRef) bool {
	if len(first.Fields) > len(second.Fields) {
		first, second = second, first
	}
	return len(second.Fields) == 2 && slices.Contains(known[first], second.Fields[0].GetString_().GetSval()) &&
		getLastString(first.Fields) == getLastString(second.Fields)
}
