package planner

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// This file binds the definitions that releases up to 0.3 stored as plain SQL. It cannot fail, since one definition
// must not make the catalog unreadable: SQL that does not bind keeps failing the statements that use it.

// MigrateCatalog binds the unbound definitions of schema in place. Those are in entries that were just decoded, and that nothing shares.
func MigrateCatalog(schema *catalog.Catalog) {
	for _, entry := range schema.ListEntries() {
		if table, isTable := entry.(*catalog.Table); isTable {
			MigrateTable(table)
		} else {
			migrateView(schema, entry.(*catalog.Object))
		}
	}
}

// newMigrator returns the definer that keeps the meaning of an unbound definition, and clears the definition's mark.
func newMigrator(definition *catalog.Definition) Definer {
	definition.IsUnbound = false
	if definition.IsLegacy() {
		return Definer{Origin: OriginLegacy}
	}
	return Definer{Origin: OriginDump}
}

// MigrateTable is MigrateCatalog for one table.
func MigrateTable(table *catalog.Table) {
	isUnbound := false
	catalog.VisitDefinitions(table, func(definition *catalog.Definition) { isUnbound = isUnbound || definition.IsUnbound })
	if !isUnbound {
		return
	}
	for position := range table.Columns {
		if column := &table.Columns[position]; column.Default.IsUnbound {
			migrateDefault(column)
		}
	}
	for i := range table.Checks {
		check := &table.Checks[i]
		if failure := replaceLostScale(table.FormatExpression(check.Expression), types.Bool); failure != "" {
			check.Expression, check.IsNotValid = catalog.NewPlainDefinition(failure), true
		}
		migrateExpression(table, &check.Expression)
	}
	for _, index := range table.Indexes {
		// The legacy variant has the index rebuilt.
		needsRebuild := index.MayHaveWrongEntries()
		for _, expression := range index.ListExpressions() {
			text := restoreNegativeScales(table.FormatExpression(expression.Definition), expression.Tree)
			expression.Definition.Parts = catalog.NewPlainDefinition(text).Parts
			migrateExpression(table, &expression.Definition)
			if needsRebuild {
				expression.Definition.Variant = expr.LegacyVariant
			}
		}
	}
	table.BuildLayouts()
}

func migrateDefault(column *catalog.Column) {
	migrator, text := newMigrator(&column.Default), column.ExpandDefault()
	if node, err := parser.ParseExpression(cmp.Or(replaceLostScale(text, column.Type), text)); err == nil {
		_ = migrator.defineDefault(nil, &storedText{dependencies: column.DefaultDependencies}, node, column)
	}
}

func migrateExpression(table *catalog.Table, definition *catalog.Definition) {
	migrator := newMigrator(definition)
	if node, err := parser.ParseExpression(table.FormatExpression(*definition)); err == nil {
		if migrated, _ := migrator.defineExpression(node, table, (*binder).bindExpression); !migrated.IsZero() {
			*definition = migrated
		}
	}
}

// migrateView first migrates the views that object reads. object may be nil or of any kind.
func migrateView(schema *catalog.Catalog, object *catalog.Object) {
	if object == nil || object.View == nil || !object.View.Query.IsUnbound {
		return
	}
	migrator := newMigrator(&object.View.Query)
	for _, dependency := range object.Dependencies {
		migrateView(schema, schema.GetObject(dependency.ID))
	}
	query, err := parser.ParseQuery(schema.ExpandViewQuery(object))
	if err != nil {
		return
	}
	for _, literal := range listRegclassLiterals(query) {
		if dependency := catalog.FindDependency(object.Dependencies, literal.Sval); dependency != nil && schema.GetEntry(dependency.ID) != nil {
			literal.Sval = catalog.FormatName(schema.GetEntry(dependency.ID))
		}
	}
	// At cluster version 3, a gateway of release 0.4 could store a view that needs the later columns.
	if restricted := HideVersion4Columns(nil, query); restricted == nil || migrator.migrateQuery(schema, object, restricted) != nil {
		_ = migrator.migrateQuery(schema, object, query)
	}
}

// migrateQuery replaces the query of the view object by the bound form of query, unless it fails.
func (d Definer) migrateQuery(schema *catalog.Catalog, object *catalog.Object, query *pg.Node) error {
	b, migrated := newBinder(schema, Options{}), object.Clone()
	query, err := d.bind(b, query, func(root *pg.Node) error {
		bound, err := b.inspectView(object, root)
		if err == nil && len(bound.targets) < len(object.View.Columns) {
			return fmt.Errorf("the query has %d columns, expected %d", len(bound.targets), len(object.View.Columns))
		}
		for position, column := range object.View.Columns {
			// The minimum or maximum of an identifier was a name, and is now an OID.
			if err == nil && column.Type == types.Text && bound.targets[position].value.Type() == types.OID {
				err = fmt.Errorf("column %q has type oid, expected text", column.Name)
			}
		}
		return err
	})
	if err == nil {
		migrated.View.Query, err = b.createDefinition(query, nil)
	}
	if err == nil {
		err = verifyView(schema, migrated, Options{})
	}
	if err == nil {
		object.View.Query = migrated.View.Query
	}
	return err
}

// hasVariants reports whether node calls a function or operator that has a legacy variant.
func hasVariants(node *pg.Node) bool {
	names := slices.Concat(node.GetFuncCall().GetFuncname(), node.GetAExpr().GetName())
	return len(names) > 0 && expr.HasVariants(getLastString(names), len(node.GetFuncCall().GetArgs()))
}

// convertLegacySyntax spells out what root meant up to release 0.2: a JSON constructor returned json, and ARRAY(query)
// gave its column no name. Release 0.1 also ignored COLLATE, so those clauses go if bindRoot refuses them.
func convertLegacySyntax(root *pg.Node, bindRoot func(*pg.Node) error) {
	newJSONOutput := func() *pg.JsonOutput {
		constructor, _ := parser.ParseExpression("JSON_OBJECT(RETURNING json)")
		return constructor.GetJsonObjectConstructor().Output
	}
	syntaxtree.WalkMessages(root, func(message proto.Message) {
		switch message := message.(type) {
		case *pg.JsonObjectConstructor:
			message.Output = cmp.Or(message.Output, newJSONOutput())
		case *pg.JsonArrayConstructor:
			message.Output = cmp.Or(message.Output, newJSONOutput())
		case *pg.ResTarget:
			if name, _ := new(binder).deriveColumnName(message.Val); name == "array" && message.Name == "" {
				message.Name = deriveLegacyColumnName(message.Val)
			}
		}
	})
	if root.GetSelectStmt() != nil || !containsNode(func(node *pg.Node) bool { return node.GetCollateClause() != nil }, root) {
		return
	}
	if err := bindRoot(root); sqlerror.HasCode(err, pgerrcode.CollationMismatch) || sqlerror.HasCode(err, pgerrcode.FeatureNotSupported) {
		syntaxtree.Walk(root, func(node *pg.Node) bool {
			for node.GetCollateClause() != nil {
				node.Node = node.GetCollateClause().Arg.Node
			}
			return true
		})
	}
}

// convertIdentifiersToText returns root, unless bindRoot accepts it only once its casts to regclass and the like give text, as
// they did up to release 0.3 wherever they were not compared or cast again. Functions such as to_regclass count as casts, and so do the
// columns of views if nothing less helps.
func (b *binder) convertIdentifiersToText(root *pg.Node, bindRoot func(*pg.Node) error) *pg.Node {
	isIdentifierCast := func(node *pg.Node) bool {
		if call := node.GetFuncCall(); call != nil {
			typeName, isLookup := strings.CutPrefix(getLastString(call.Funcname), "to_")
			return isLookup && types.LookupIdentifier(typeName) != types.NoIdentifier
		}
		return node.GetTypeCast() != nil && types.LookupIdentifier(getLastString(node.GetTypeCast().TypeName.Names)) != types.NoIdentifier
	}
	queryCount, expressionCount, totalHeight, slotCount := b.queryCount, b.expressionCount, b.totalHeight, len(b.slots.Names)-b.trialSlotCount
	defer func() { b.nodeTypes = nil }()
	isValid := func(query *pg.Node) bool {
		defer func() {
			b.queryCount, b.expressionCount, b.totalHeight, b.trialSlotCount = queryCount, expressionCount, totalHeight, len(b.slots.Names)-slotCount
		}()
		b.nodeTypes = map[*pg.Node]types.Type{}
		b.trackLiterals(query)
		return bindRoot(query) == nil && !b.hasUnresolvedImplicitName(query)
	}
	if isValid(root) {
		return root
	}
	converted, keepsOID := proto.CloneOf(root), map[*pg.Node]bool{}
	var casts []*pg.Node
	syntaxtree.Walk(converted, func(node *pg.Node) bool {
		operands := []*pg.Node{node.GetTypeCast().GetArg()}
		if operation := node.GetAExpr(); operation != nil && slices.Contains([]string{"=", "<>"}, getLastString(operation.Name)) {
			operands = append([]*pg.Node{operation.Lexpr, operation.Rexpr}, operation.Rexpr.GetList().GetItems()...)
		} else if call := node.GetFuncCall(); call != nil && isSequenceFunction(getLastString(call.Funcname), len(call.Args)) {
			operands = call.Args
		}
		for _, operand := range operands {
			// A column was compared with a literal as text.
			keepsOID[operand] = operand.GetColumnRef() == nil || !slices.ContainsFunc(operands, func(other *pg.Node) bool { return other.GetAConst().GetSval() != nil })
		}
		if isIdentifierCast(node) && !keepsOID[node] && len(node.GetTypeCast().GetTypeName().GetArrayBounds()) == 0 {
			casts = append(casts, node)
		}
		return true
	})
	for _, cast := range casts {
		wrapInCast(cast, "text")
	}
	// Each attempt finds the types of the columns up to its error.
	for !isValid(converted) {
		hasChanged := false
		for node, dataType := range b.nodeTypes {
			if node.GetColumnRef() != nil && dataType.HasIdentifier() && !dataType.IsArray && !keepsOID[node] && containsNode(func(other *pg.Node) bool { return other == node }, converted) {
				wrapInCast(node, "text")
				keepsOID[node.GetTypeCast().Arg], hasChanged = true, true
			}
		}
		if !hasChanged {
			return root
		}
	}
	return converted
}

// hasUnresolvedImplicitName reports whether a literal of root has been bound as a regclass or the like without a cast, and names nothing.
func (b *binder) hasUnresolvedImplicitName(root *pg.Node) bool {
	isCast := map[*pg.Node]bool{}
	return b.catalog != nil && containsNode(func(node *pg.Node) bool {
		isCast[node.GetTypeCast().GetArg()] = true
		assigned := b.assignedTypes[node.GetAConst()]
		return assigned != nil && !isCast[node] && slices.ContainsFunc(*assigned, func(dataType types.Type) bool {
			if !dataType.HasIdentifier() || dataType.IsArray {
				return false
			}
			_, err := pgcatalog.NewLiteralResolver(b.catalog).FindOID(dataType.Identifier, node.GetAConst().GetSval().Sval)
			return err != nil
		})
	}, root)
}

func deriveLegacyColumnName(value *pg.Node) string {
	value = proto.CloneOf(value)
	syntaxtree.Walk(value, func(node *pg.Node) bool {
		if node.GetSubLink().GetSubLinkType() == pg.SubLinkType_ARRAY_SUBLINK {
			node.Node = nil
		}
		return true
	})
	name, _ := new(binder).deriveColumnName(value)
	return name
}

// quotedTextOrLostScale matches "numeric(5, )", which release 0.2 stored for a negative scale. It also matches literals and
// quoted names, so that their contents stay as they are.
var quotedTextOrLostScale = regexp.MustCompile(`'[^']*'|"[^"]*"|numeric\(\d+, \)`)

// replaceLostScale returns "" unless text lacks a scale, and so has failed every write that used it. It then returns an
// expression of resultType that fails too, but that a dump can load, and whose error says what to do.
func replaceLostScale(text string, resultType types.Type) string {
	if !slices.ContainsFunc(quotedTextOrLostScale.FindAllString(text, -1), func(match string) bool { return strings.HasPrefix(match, "numeric") }) {
		return ""
	}
	message := types.QuoteText("replace this expression, whose negative scale an earlier release has lost: " + text)
	return message + "::text::int::text::" + resultType.Base().FormatCastName()
}

// restoreNegativeScales completes the text of an index expression with the scales of its tree, which has them in the same order.
func restoreNegativeScales(text string, tree expr.Stored) string {
	completions := map[string][]string{}
	var collectScales func(node expr.Stored)
	collectScales = func(node expr.Stored) {
		for _, operand := range node.Operands {
			collectScales(operand)
		}
		dataType, _ := node.Type.Decode() // The tree has been built.
		if precision, scale := dataType.GetPrecisionAndScale(); dataType.Kind == types.KindNumeric && dataType.Modifier() >= 0 && scale < 0 {
			incomplete := fmt.Sprintf("numeric(%d, )", precision)
			completions[incomplete] = append(completions[incomplete], fmt.Sprintf("numeric(%d, %d)", precision, scale))
		}
	}
	collectScales(tree)
	return quotedTextOrLostScale.ReplaceAllStringFunc(text, func(match string) string {
		remaining := completions[match]
		if len(remaining) == 0 {
			return match
		}
		completions[match] = remaining[min(1, len(remaining)-1):]
		return remaining[0]
	})
}
