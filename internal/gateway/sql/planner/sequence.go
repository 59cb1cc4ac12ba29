package planner

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
)

// SequenceSource generates the values of identity columns. The Session of the expr.Context implements it.
type SequenceSource interface {
	// GetNextValue returns the next value of the identity, serial or hidden key column at position in table.
	GetNextValue(table *catalog.Table, position int) (int64, error)
}

// SequenceFunctions is implemented by the Session of the expr.Context.
type SequenceFunctions interface {
	// CallSequenceFunction evaluates nextval, setval, currval or lastval. arguments are those after the sequence.
	CallSequenceFunction(name string, sequenceID uint32, arguments []types.Datum) (int64, error)
}

func isSequenceFunction(name string, argumentCount int) bool {
	switch name {
	case "lastval":
		return argumentCount == 0
	case "nextval", "currval":
		return argumentCount == 1
	}
	return name == "setval" && (argumentCount == 2 || argumentCount == 3)
}

func (b *binder) bindSequenceCall(s *scope, name string, nodes []*pg.Node) (expr.Expr, error) {
	operands := make([]expr.Expr, len(nodes))
	for i, node := range nodes {
		var err error
		if i == 0 {
			operands[i], err = b.bindSequenceName(s, node)
		} else {
			operands[i], err = b.bindExpression(s, node)
		}
		if err != nil {
			return nil, err
		}
	}
	parameters := []types.Type{types.OID, types.Int8, types.Bool}[:len(nodes)]
	return expr.NewVolatileCall(name, types.Int8, parameters, operands, func(ctx *expr.Context, values []types.Datum) (types.Datum, error) {
		var sequenceID uint32
		if len(values) > 0 {
			sequenceID, values = pgcatalog.ConvertOIDToID(values[0].Int()), values[1:]
		}
		value, err := ctx.Session.(SequenceFunctions).CallSequenceFunction(name, sequenceID, values)
		return types.NewInt(value), err
	})
}

// hasHiddenRelation searches the catalog once, since a statement can have thousands of calls.
func (b *binder) hasHiddenRelation() bool {
	if b.foundHiddenRelation == nil {
		b.foundHiddenRelation = new(b.catalog.HasHiddenRelation())
	}
	return *b.foundHiddenRelation
}

// bindSequenceName returns an OID. In stored text, a literal stands for the sequence that it named at the definition.
func (b *binder) bindSequenceName(s *scope, node *pg.Node) (expr.Expr, error) {
	literal := cmp.Or(node.GetTypeCast().GetArg(), node).GetAConst().GetSval()
	// As in PostgreSQL, a view that passes text looks the name up for each reader. A default has no catalog for that.
	if castName, _ := getBuiltInName(node.GetTypeCast().GetTypeName().GetNames()); literal != nil && (castName == "text" || castName == "varchar") &&
		b.stored != nil && b.stored.isBeingDefined && s.clause != defaultClause {
		literal = nil
		b.recorder.editLater(func() { wrapInCast(node, "regclass") })
	}
	if b.stored == nil && literal != nil && b.catalog != nil && b.hasHiddenRelation() {
		// The plan depends on whether the name is hidden.
		if b.fixLiterals(node); b.catalog.QualifyHiddenName(literal.Sval) != literal.Sval {
			node = pg.MakeAConstStrNode(b.catalog.QualifyHiddenName(literal.Sval), noLocation)
		}
	}
	if b.stored == nil || literal == nil {
		return b.bindSystemCall(s, []*pg.Node{node}, func(_ *pgcatalog.Objects, arguments []expr.Expr) (expr.Expr, error) {
			return pgcatalog.NewOIDCast(types.RegClass, arguments[0])
		})
	}
	name := literal.Sval
	if b.stored.isBeingDefined {
		entry, err := b.catalog.ResolveRelationText(b.catalog.QualifyHiddenName(name))
		if err == nil {
			err = b.requireSchemaUsage(entry)
		}
		if err != nil {
			return nil, err
		}
		b.stored.addDependency(entry)
		name = catalog.FormatName(entry)
	}
	dependency := catalog.FindDependency(b.stored.dependencies, name)
	if dependency == nil {
		return nil, catalog.KindSequence.NewUndefinedError(name)
	}
	b.recorder.recordSequence(node, dependency)
	return expr.NewConstant(types.NewInt(pgcatalog.ConvertIDToOID(dependency.ID)), types.OID), nil
}
