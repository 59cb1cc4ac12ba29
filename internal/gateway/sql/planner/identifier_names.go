package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
)

// identifierNames says which text values stand for an identifier type such as regclass. They have the name that the object has
// in the session's search path, whereas a literal in a view names an object in that of the view.
type identifierNames struct {
	typesBySlot map[int]string
	// isText has the values that the query has cast to text.
	isText map[expr.Expr]bool
}

// getIdentifierType returns the identifier type that all of values have, apart from NULL, or "".
func (b *binder) getIdentifierType(values ...expr.Expr) (common string) {
	if b.systemObjects == nil {
		return ""
	}
	for _, value := range values {
		typeName := pgcatalog.GetNameType(value)
		switch value := value.(type) {
		case nil:
			continue
		case *expr.Constant:
			if value.Value.IsNull() {
				continue
			}
		case *expr.Column:
			typeName = b.identifierNames.typesBySlot[value.Slot]
		case *expr.Coalesce:
			typeName = b.getIdentifierType(value.Arguments...)
		case *expr.Case:
			typeName = b.getIdentifierType(append(slices.Clip(value.Results), value.Otherwise)...)
		}
		if typeName == "" || common != "" && typeName != common || b.identifierNames.isText[value] {
			return ""
		}
		common = typeName
	}
	return common
}

// inheritIdentifierType gives column the identifier type of the values that it holds.
func (b *binder) inheritIdentifierType(column *expr.Column, values ...expr.Expr) {
	if typeName := b.getIdentifierType(values...); typeName != "" {
		if b.identifierNames.typesBySlot == nil {
			b.identifierNames.typesBySlot = map[int]string{}
		}
		b.identifierNames.typesBySlot[column.Slot] = typeName
	}
}

// castToText removes the identifier type of operand, which a cast to text leaves unchanged otherwise.
func (b *binder) castToText(operand expr.Expr, target types.Type) (expr.Expr, error) {
	value, err := expr.NewCast(pgcatalog.ConvertToName(operand), target, expr.Explicit)
	if err == nil && b.getIdentifierType(value) != "" {
		if b.identifierNames.isText == nil {
			b.identifierNames.isText = map[expr.Expr]bool{}
		}
		b.identifierNames.isText[value] = true
	}
	return value, err
}

// convertForEquality returns values, which are bound from nodes, in the form that tests them for equality with subject.
func (b *binder) convertForEquality(subject expr.Expr, values []expr.Expr, nodes ...*pg.Node) ([]expr.Expr, error) {
	typeName := b.getIdentifierType(subject)
	if typeName == "" {
		return values, nil
	}
	// The catalog itself finds the literals that are compared with a cast.
	if b.stored != nil && b.stored.comparedNames != nil && pgcatalog.GetNameType(subject) == "" {
		for _, node := range nodes {
			if literal := node.GetAConst().GetSval(); literal != nil {
				b.stored.comparedNames[literal] = typeName
			}
		}
	}
	return b.getSystemObjects().ConvertForEquality(typeName, values)
}

// convertForLiteral returns value in the form that compares with other as text, if that is a literal.
func (b *binder) convertForLiteral(value, other expr.Expr) (expr.Expr, error) {
	if typeName := b.getIdentifierType(value); typeName != "" && other.Type() == types.Unknown {
		return b.getSystemObjects().ConvertForLiterals(typeName, value)
	}
	return value, nil
}
