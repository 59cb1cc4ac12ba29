package catalog

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/types"
)

var relationSizeFunctions = []string{"pg_relation_size", "pg_table_size", "pg_indexes_size", "pg_total_relation_size"}

// ListCastLiterals returns the quoted literals that node casts, and the unqualified name of their type, such as regclass[].
// The argument of a function such as pg_table_size is cast implicitly, and so is each element of a cast ARRAY constructor.
func ListCastLiterals(node *pg.Node) (literals []*pg.A_Const, typeName string) {
	cast := node.GetTypeCast()
	if array := cast.GetArg().GetAArrayExpr(); array != nil {
		return listQuotedLiterals(array.Elements...), strings.TrimSuffix(getCastTypeName(node), "[]")
	}
	if arguments := node.GetFuncCall().GetArgs(); len(arguments) > 0 && slices.Contains(relationSizeFunctions, getCallName(node)) {
		return listQuotedLiterals(arguments[0]), "regclass"
	}
	return listQuotedLiterals(cast.GetArg()), getCastTypeName(node)
}

// listComparedLiterals is ListCastLiterals for the literals that node tests for equality with a cast of another value.
func listComparedLiterals(node *pg.Node) (literals []*pg.A_Const, typeName string) {
	operation := node.GetAExpr()
	operands := []*pg.Node{cmp.Or(operation.GetLexpr(), node.GetCaseExpr().GetArg())}
	for _, branch := range node.GetCaseExpr().GetArgs() {
		operands = append(operands, branch.GetCaseWhen().Expr)
	}
	if names := operation.GetName(); len(names) > 0 && slices.Contains([]string{"=", "<>"}, names[len(names)-1].GetString_().GetSval()) {
		switch operation.Kind {
		case pg.A_Expr_Kind_AEXPR_IN:
			operands = append(operands, operation.Rexpr.GetList().GetItems()...)
		case pg.A_Expr_Kind_AEXPR_OP, pg.A_Expr_Kind_AEXPR_DISTINCT, pg.A_Expr_Kind_AEXPR_NOT_DISTINCT:
			return listQuotedLiterals(operation.Lexpr, operation.Rexpr), cmp.Or(getCastTypeName(operation.Lexpr), getCastTypeName(operation.Rexpr))
		}
	}
	return listQuotedLiterals(operands[1:]...), getCastTypeName(operands[0])
}

func listQuotedLiterals(nodes ...*pg.Node) (literals []*pg.A_Const) {
	for _, node := range nodes {
		if node.GetAConst().GetSval() != nil {
			literals = append(literals, node.GetAConst())
		}
	}
	return literals
}

// getCastTypeName returns "" unless node is a cast.
func getCastTypeName(node *pg.Node) string {
	target := node.GetTypeCast().GetTypeName()
	if target == nil {
		return ""
	}
	name := target.Names[len(target.Names)-1].GetString_().GetSval()
	if len(target.ArrayBounds) > 0 {
		name += "[]"
	}
	return name
}

// updateNameLiterals rewrites the literals that node takes as a regclass or a regtype, so that they mean in c what they
// do in stored text with dependencies and searchPath.
func (c *Catalog) updateNameLiterals(node *pg.Node, dependencies []Dependency, searchPath []string) {
	literals, typeName := ListCastLiterals(node)
	if len(literals) == 0 {
		literals, typeName = listComparedLiterals(node)
	}
	elementName, isArray := strings.CutSuffix(typeName, "[]")
	if elementName != "regclass" && elementName != "regtype" {
		return
	}
	updateName := func(text string) string {
		// Only a cast of one name follows a renamed relation.
		if dependency := FindDependency(dependencies, text); dependency != nil && typeName == "regclass" && node.GetTypeCast() != nil {
			if entry := c.GetEntry(dependency.ID); entry != nil && entry.GetKind() != KindType {
				return c.FormatVisibleName(entry, entry.GetName())
			}
		}
		return c.UpdateName(elementName, text, searchPath)
	}
	for _, literal := range literals {
		if text := literal.GetSval(); isArray {
			text.Sval = updateElements(text.Sval, updateName)
		} else {
			text.Sval = updateName(text.Sval)
		}
	}
}

// UpdateName returns the literal of an identifier type, such as regclass, that means in c what text does under searchPath.
func (c *Catalog) UpdateName(typeName, text string, searchPath []string) string {
	stored := *c
	stored.SearchPath = searchPath
	switch typeName {
	case "regclass":
		return c.updateRelationName(text, &stored)
	case "regtype":
		return c.updateEnumName(text, &stored)
	}
	return text
}

// updateRelationName returns the name in c of the relation or index that text names in stored, or else text.
func (c *Catalog) updateRelationName(text string, stored *Catalog) string {
	schema, name, _ := SplitQualifiedName(text)
	if table, index := c.FindIndex(stored.ResolveName(KindTable, schema, name)); index != nil {
		return c.FormatVisibleName(table, index.Name)
	}
	if entry, _ := stored.ResolveRelationText(text); entry != nil {
		return c.FormatVisibleName(entry, entry.GetName())
	}
	return text
}

// updateEnumName is updateRelationName for an enum or its array type.
func (c *Catalog) updateEnumName(text string, stored *Catalog) string {
	elementText := strings.TrimSuffix(text, "[]")
	schema, name, _ := SplitQualifiedName(elementText)
	if enum := stored.ResolveObject(KindType, schema, name); enum != nil && (schema != "" || !isBuiltInTypeName(name)) {
		return c.FormatVisibleName(enum, enum.Name) + text[len(elementText):]
	}
	return text
}

// updateElements applies update to each element of an array literal. It returns an invalid literal unchanged.
func updateElements(literal string, update func(string) string) string {
	array, err := types.ParseText(types.Text.Array(), literal, nil)
	if err != nil {
		return literal
	}
	var elements []types.Datum
	for element := range array.Elements() {
		if !element.IsNull() {
			element = types.NewText(update(element.Text()))
		}
		elements = append(elements, element)
	}
	return types.FormatText(types.Text.Array(), types.NewArray(elements))
}
