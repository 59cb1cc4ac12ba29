package catalog

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// A legacy definition is a default, CHECK, index expression or view that keeps the meaning of cluster version 2. Any
// other for which DependsOnRules is true is marked as revised.

const (
	// LegacyDefinitionsSetting names the setting that lists the definitions that a session creates as legacy ones.
	LegacyDefinitionsSetting = "ordex.legacy_definitions"
	// AllDefinitions is the value of that setting that stands for every definition.
	AllDefinitions = "*"
	// MaxLegacyDefinitionsBytes limits the value.
	MaxLegacyDefinitionsBytes = 1 << 20
	// LegacyDefinitionsPrefix starts the results of FormatLegacyDefinitions.
	LegacyDefinitionsPrefix = "SELECT set_config(name, definitions, false) IS NULL FROM pg_catalog.pg_settings, (VALUES ("
)

// FormatLegacyDefinitions returns a statement that sets LegacyDefinitionsSetting on a server that has it.
func FormatLegacyDefinitions(value string) string {
	return LegacyDefinitionsPrefix + types.QuoteText(value) + ")) legacy (definitions) WHERE name = '" + LegacyDefinitionsSetting + "'"
}

// FormatDefinitionKey returns the item of LegacyDefinitionsSetting for a view or, with its name, an index or CHECK of a
// table. That of a default has only the name of its column.
func FormatDefinitionKey(names ...string) string { return strconv.Quote(strings.Join(names, ".")) }

// DependsOnRules reports whether root can mean something else in a legacy definition.
func DependsOnRules(root *pg.Node) (isFound bool) {
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		if names := slices.Concat(node.GetFuncCall().GetFuncname(), node.GetAExpr().GetName(), node.GetSubLink().GetOperName()); len(names) > 0 {
			name := names[len(names)-1].GetString_().GetSval()
			isFound = isFound || expr.FindRule(name, len(node.GetFuncCall().GetArgs())) != expr.NoLegacyRules || name == "timezone"
		}
		isFound = isFound || node.GetJsonObjectConstructor() != nil || node.GetJsonArrayConstructor() != nil ||
			node.GetSubLink().GetSubLinkType() == pg.SubLinkType_ARRAY_SUBLINK
		return !isFound
	})
	return isFound
}

// FindLegacyRules returns the rules under which the indexes of t compute values from the column at position.
func (t *Table) FindLegacyRules(position int) (rules expr.LegacyRules) {
	for _, index := range t.Indexes {
		if index.IsPlain() {
			continue
		}
		for _, expression := range index.ListExpressions() {
			if !expression.IsRevised {
				rules |= expression.Tree.FindLegacyRules(position)
			}
		}
	}
	return rules
}

// visitDefinitions calls visit with the key, the text and the mark of each definition of entry.
func visitDefinitions(entry Entry, visit func(key, text string, isRevised bool)) {
	if object, isObject := entry.(*Object); isObject && object.View != nil {
		visit(FormatDefinitionKey(object.GetSchemaName(), object.Name), object.View.Query, object.View.IsRevised)
	}
	table, isTable := entry.(*Table)
	if !isTable {
		return
	}
	for _, column := range table.Columns {
		if column.Default != "" {
			visit(FormatDefinitionKey(column.Name), column.Default, column.IsDefaultRevised)
		}
	}
	for _, check := range table.Checks {
		visit(FormatDefinitionKey(table.GetSchemaName(), table.Name, check.Name), check.Expression, check.IsRevised)
	}
	for _, index := range table.Indexes {
		for _, expression := range index.ListExpressions() {
			visit(FormatDefinitionKey(table.GetSchemaName(), table.Name, index.Name), expression.Text, expression.IsRevised)
		}
	}
}

// HasRevisedDefinition reports whether entry needs cluster version 3.
func HasRevisedDefinition(entry Entry) (isFound bool) {
	visitDefinitions(entry, func(_, _ string, isRevised bool) { isFound = isFound || isRevised })
	return isFound
}

// addLegacyDefinitions makes the statements that follow recreate each definition with its meaning. Otherwise a restored
// row could violate a CHECK or a unique index.
func (s *script) addLegacyDefinitions() {
	var keys []string
	hasRevised := false
	for _, entry := range s.ListEntries() {
		parse := parser.ParseExpression
		if entry.GetKind() == KindView {
			parse = parser.ParseQuery
		}
		visitDefinitions(entry, func(key, text string, isRevised bool) {
			if isRevised {
				hasRevised = true
			} else if root, err := parse(text); err == nil && DependsOnRules(root) {
				keys = append(keys, key)
			}
		})
	}
	switch list := strings.Join(keys, " "); {
	case hasRevised && len(list) <= MaxLegacyDefinitionsBytes:
		s.add(BeforeTables, "%s", FormatLegacyDefinitions(list))
	case len(keys) > 0:
		s.add(BeforeTables, "%s", FormatLegacyDefinitions(AllDefinitions))
	}
}
