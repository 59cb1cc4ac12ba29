// Package pgcatalog answers queries on PostgreSQL's system catalogs, as psql and drivers send them.
//
// It evaluates nothing itself. Rewrite replaces each system relation by a VALUES list and each catalog
// function by a CASE expression, both built from the current state, and the result is planned and
// executed like any other query. A SELECT that can only find objects of a kind that Ordex does not
// have, such as policies or foreign keys, is replaced by an empty one without being analyzed.
package pgcatalog

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// State is what the system relations describe.
type State struct {
	Catalog        *catalog.Catalog
	User, Database string
	// ListSessions and ListSettings are called only for a query that needs them.
	ListSessions func() []*metapb.Session
	ListSettings func() [][2]string
}

// IsReferenced reports whether query uses a relation, function or cast that Rewrite provides.
func IsReferenced(query *pg.Node) (isReferenced bool) {
	syntaxtree.Walk(query, func(node *pg.Node) bool {
		_, isRelation := relations[getRelationName(node.GetRangeVar())]
		_, isFunction := functions[getLastName(node.GetFuncCall().GetFuncname())]
		_, isCast := objectCasts[getLastName(node.GetTypeCast().GetTypeName().GetNames())]
		isReferenced = isReferenced || isRelation || isFunction || isCast || isAbsentRelation(node) || isSystemSchema(node.GetRangeVar().GetSchemaname())
		return !isReferenced
	})
	return isReferenced
}

// rewriter holds the state of one call of Rewrite.
type rewriter struct {
	*State
	// columnNames has every column name in the query. It is nil if the query has a *.
	columnNames map[string]bool
	err         error
}

// Rewrite returns a copy of query without system relations and catalog functions. The locations in the
// copy do not refer to the text of query.
func Rewrite(query *pg.Node, state *State) (*pg.Node, error) {
	r := &rewriter{State: state, columnNames: map[string]bool{}}
	hasStar := false
	syntaxtree.Walk(query, func(node *pg.Node) bool {
		hasStar = hasStar || node.GetAStar() != nil
		r.columnNames[node.GetString_().GetSval()] = true
		return true
	})
	if hasStar {
		r.columnNames = nil
	}
	query = proto.CloneOf(query)
	syntaxtree.Walk(query, r.rewriteNode)
	return query, r.err
}

// rewriteNode changes node in place, and reports whether its children remain to be rewritten.
func (r *rewriter) rewriteNode(node *pg.Node) bool {
	switch kind := node.Node.(type) {
	case *pg.Node_SelectStmt:
		if isAlwaysEmpty(kind.SelectStmt) {
			r.replaceWithEmptySelect(node)
			return false
		}
	case *pg.Node_ResTarget:
		prepareTarget(kind.ResTarget)
	case *pg.Node_RangeVar:
		if relation, found := relations[getRelationName(kind.RangeVar)]; found {
			r.replaceRelation(node, relation)
			return false
		}
		if isSystemSchema(kind.RangeVar.Schemaname) {
			r.fail(sqlerror.NewUnsupported("the system relation " + kind.RangeVar.Schemaname + "." + kind.RangeVar.Relname))
		}
	case *pg.Node_ColumnRef:
		if fields := kind.ColumnRef.Fields; len(fields) == 3 && isSystemSchema(fields[0].GetString_().GetSval()) {
			kind.ColumnRef.Fields = fields[1:]
		}
	case *pg.Node_CollateClause:
		node.Node = kind.CollateClause.Arg.Node
		return r.rewriteNode(node)
	case *pg.Node_FuncCall:
		return !r.replaceFunction(node)
	case *pg.Node_TypeCast:
		if cast, found := objectCasts[getLastName(kind.TypeCast.TypeName.Names)]; found {
			r.replaceCast(node, cast)
			return false
		}
	}
	return true
}

// prepareTarget keeps the name of a result column, and makes 'name'::regclass print as a name.
func prepareTarget(target *pg.ResTarget) {
	target.Name = cmp.Or(target.Name, getLastName(target.Val.GetFuncCall().GetFuncname()))
	cast := target.Val.GetTypeCast()
	typeName := getLastName(cast.GetTypeName().GetNames())
	if _, isObjectCast := objectCasts[typeName]; !isObjectCast {
		return
	}
	target.Name = cmp.Or(target.Name, getLastName(cast.Arg.GetColumnRef().GetFields()), typeName)
	if cast.Arg.GetAConst().GetSval() != nil {
		target.Val = &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: target.Val, TypeName: cast.TypeName}}}
	}
}

func isSystemSchema(name string) bool { return name == "pg_catalog" || name == "information_schema" }

func getLastName(names []*pg.Node) string {
	if len(names) == 0 {
		return ""
	}
	return names[len(names)-1].GetString_().GetSval()
}

// getRelationName returns the key of relation in relations.
func getRelationName(relation *pg.RangeVar) string {
	if schema := relation.GetSchemaname(); schema != "" && schema != "pg_catalog" {
		return schema + "." + relation.Relname
	}
	return relation.GetRelname()
}

func (r *rewriter) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *rewriter) parseSelect(text string) *pg.Node {
	statements, err := parser.Parse(text)
	if err != nil {
		r.fail(err)
		return &pg.Node{}
	}
	return statements[0].Node
}

func (r *rewriter) replaceExpression(node *pg.Node, text string) {
	replacement, err := parser.ParseExpression(text)
	if err != nil {
		r.fail(err)
		return
	}
	node.Node = replacement.Node
}

// formatArgument rewrites an expression and returns its text, for use inside a replacement.
func (r *rewriter) formatArgument(node *pg.Node) string {
	syntaxtree.Walk(node, r.rewriteNode)
	text, err := parser.FormatExpression(node)
	r.fail(err)
	return "(" + text + ")"
}

func (r *rewriter) replaceRelation(node *pg.Node, source relation) {
	alias := node.GetRangeVar().Alias
	if alias == nil {
		alias = &pg.Alias{Aliasname: node.GetRangeVar().Relname}
	}
	query := r.parseSelect(source.formatQuery(r.State, r.columnNames))
	node.Node = &pg.Node_RangeSubselect{RangeSubselect: &pg.RangeSubselect{Subquery: query, Alias: alias}}
}

func isAbsentRelation(node *pg.Node) bool {
	return slices.Contains(absentRelations, getRelationName(node.GetRangeVar()))
}

// isAlwaysEmpty reports whether query needs a row of an absent relation, or a foreign key.
func isAlwaysEmpty(query *pg.SelectStmt) bool {
	if query.Op != pg.SetOperation_SETOP_NONE {
		return isAlwaysEmpty(query.Larg) && isAlwaysEmpty(query.Rarg)
	}
	hasAggregate := false
	for _, target := range query.TargetList {
		syntaxtree.Walk(target, func(node *pg.Node) bool {
			hasAggregate = hasAggregate || expr.IsAggregate(getLastName(node.GetFuncCall().GetFuncname()))
			return node.GetSubLink() == nil
		})
	}
	return !hasAggregate && (slices.ContainsFunc(query.FromClause, requiresAbsentRelation) || requiresForeignKey(query.WhereClause))
}

func requiresAbsentRelation(from *pg.Node) bool {
	join := from.GetJoinExpr()
	switch join.GetJointype() {
	case pg.JoinType_JOIN_INNER:
		return requiresAbsentRelation(join.Larg) || requiresAbsentRelation(join.Rarg)
	case pg.JoinType_JOIN_LEFT:
		return requiresAbsentRelation(join.Larg)
	}
	return isAbsentRelation(from)
}

// requiresForeignKey reports whether condition has the conjunct contype = 'f'.
func requiresForeignKey(condition *pg.Node) bool {
	if conjunction := condition.GetBoolExpr(); conjunction.GetBoolop() == pg.BoolExprType_AND_EXPR {
		return slices.ContainsFunc(conjunction.Args, requiresForeignKey)
	}
	comparison := condition.GetAExpr()
	return comparison.GetKind() == pg.A_Expr_Kind_AEXPR_OP && getLastName(comparison.Name) == "=" &&
		getLastName(comparison.Lexpr.GetColumnRef().GetFields()) == "contype" && comparison.Rexpr.GetAConst().GetSval().GetSval() == "f"
}

func (r *rewriter) replaceWithEmptySelect(node *pg.Node) {
	query := node.GetSelectStmt()
	for query.Larg != nil {
		query = query.Larg
	}
	columns := make([]string, len(query.TargetList))
	for i, element := range query.TargetList {
		target := element.GetResTarget()
		columns[i] = "NULL AS " + catalog.QuoteName(cmp.Or(target.Name, getLastName(target.Val.GetColumnRef().GetFields()), "?column?"))
	}
	node.Node = r.parseSelect("SELECT " + strings.Join(columns, ", ") + " WHERE false").Node
}
