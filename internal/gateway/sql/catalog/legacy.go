package catalog

import (
	"cmp"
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

// FormatDefinitionKey returns the item of LegacyDefinitionsSetting for a view or, with its name, an index or CHECK of a table.
func FormatDefinitionKey(names ...string) string {
	var quotedNames []string
	for _, name := range names {
		quotedNames = append(quotedNames, QuoteName(name))
	}
	return strconv.Quote(strings.Join(quotedNames, "."))
}

// FormatDefaultKey is FormatDefinitionKey for the default of a column, whose name an index or CHECK may have too.
func (t *Table) FormatDefaultKey(columnName string) string {
	return FormatDefinitionKey(t.GetSchemaName(), t.Name, columnName, "default")
}

// FormatHostZoneKey returns the item that makes a legacy index refuse the zone localtime.
func (t *Table) FormatHostZoneKey(indexName string) string {
	return FormatDefinitionKey(t.GetSchemaName(), t.Name, indexName, "refuses_host_zone")
}

// getCallName returns the name of the function or operator that node applies, or "".
func getCallName(node *pg.Node) string {
	names := slices.Concat(node.GetFuncCall().GetFuncname(), node.GetAExpr().GetName(), node.GetSubLink().GetOperName())
	if len(names) == 0 {
		return ""
	}
	return names[len(names)-1].GetString_().GetSval()
}

// findRules returns the rules of the functions and operators that root calls.
func findRules(root *pg.Node) (rules expr.LegacyRules) {
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		rules |= expr.FindRule(getCallName(node), len(node.GetFuncCall().GetArgs()))
		return true
	})
	return rules
}

// HasVersionedCall reports whether root calls a function or operator that has a legacy variant.
func HasVersionedCall(root *pg.Node) bool { return findRules(root) != expr.NoLegacyRules }

// DependsOnRules reports whether root can mean something else in a legacy definition.
func DependsOnRules(root *pg.Node) (isFound bool) {
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		isFound = isFound || getCallName(node) == "timezone" || node.GetJsonObjectConstructor() != nil ||
			node.GetJsonArrayConstructor() != nil || node.GetSubLink().GetSubLinkType() == pg.SubLinkType_ARRAY_SUBLINK
		return !isFound
	})
	return isFound || HasVersionedCall(root)
}

// FunctionVariants has the functions that legacy definitions call, and those that revised ones call.
type FunctionVariants struct{ legacy, revised expr.LegacyRules }

func (v *FunctionVariants) add(other FunctionVariants) {
	v.legacy |= other.legacy
	v.revised |= other.revised
}

// AddDefinition adds the calls of a new definition in c, except those whose other variant c already has.
func (v *FunctionVariants) AddDefinition(c *Catalog, root *pg.Node, isLegacy bool) {
	if isLegacy {
		v.legacy |= findRules(root) &^ c.functionVariants.revised
	} else {
		v.revised |= findRules(root) &^ c.functionVariants.legacy
	}
}

// FindContradiction returns one of others that calls the other variant of a function which both v and changed have, or nil.
func (v *FunctionVariants) FindContradiction(changed, others []*Table) *Table {
	var kept FunctionVariants
	for _, table := range changed {
		kept.add(table.functionVariants)
	}
	for _, other := range others {
		if (v.legacy&kept.legacy&other.functionVariants.revised)|(v.revised&kept.revised&other.functionVariants.legacy) != expr.NoLegacyRules {
			return other
		}
	}
	return nil
}

// versionedCallSubstrings has a part of each spelling of a versioned call. Other definitions need no parsing.
var versionedCallSubstrings = []string{"lower", "upper", "initcap", "ilike", "~", "^", "pow", "date_trunc", "concat_ws"}

// findFunctionVariants reads the text of each definition, since the tree of an index lacks the calls that were folded.
func (t *Table) findFunctionVariants() (variants FunctionVariants) {
	visitDefinitions(t, func(_, text string, isRevised bool) {
		rules, lowercaseText := &variants.legacy, strings.ToLower(text)
		if isRevised {
			rules = &variants.revised
		}
		if !slices.ContainsFunc(versionedCallSubstrings, func(part string) bool { return strings.Contains(lowercaseText, part) }) {
			return
		}
		if root, err := parser.ParseExpression(text); err == nil {
			*rules |= findRules(root)
		}
	})
	return variants
}

// GetLegacyRules returns the functions whose legacy variant an index, CHECK or default of t calls. Statements on t
// then do so too, whatever the rest of the catalog has.
func (t *Table) GetLegacyRules() expr.LegacyRules { return t.functionVariants.legacy }

// UsesLegacyFunctions reports whether all statements and new definitions call the legacy variants: some definitions of
// c, which may be nil, do, and none calls a revised one. So every index and CHECK agrees with every statement.
// Only a restore or a race brings both kinds together, and then other tables keep the revised variants.
func (c *Catalog) UsesLegacyFunctions() bool {
	return c != nil && c.functionVariants.legacy != expr.NoLegacyRules && c.functionVariants.revised == expr.NoLegacyRules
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
			visit(table.FormatDefaultKey(column.Name), column.Default, column.IsDefaultRevised)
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
	for _, table := range s.ListTables() {
		for _, index := range table.Indexes {
			if slices.ContainsFunc(index.ListExpressions(), func(expression *IndexExpression) bool { return expression.RefusesHostZone }) {
				keys, hasRevised = append(keys, table.FormatHostZoneKey(index.Name)), true
			}
		}
	}
	// The empty key keeps the value from being empty, which would leave the choice to the target's catalog.
	switch list := cmp.Or(strings.Join(keys, " "), FormatDefinitionKey()); {
	case hasRevised && len(list) <= MaxLegacyDefinitionsBytes:
		s.add(BeforeTables, "%s", FormatLegacyDefinitions(list))
	case len(keys) > 0:
		s.add(BeforeTables, "%s", FormatLegacyDefinitions(AllDefinitions))
	}
}
