package ddl

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

func (s *statement) createView(node *pg.ViewStmt) error {
	switch {
	case node.View.Relpersistence != permanent:
		return sqlerror.NewUnsupported("a temporary view")
	case len(node.Options) > 0 || node.WithCheckOption != pg.ViewCheckOption_NO_CHECK_OPTION:
		return sqlerror.NewUnsupported("a view with options")
	}
	definer := s.newDefiner(catalog.FormatDefinitionKey(cmp.Or(node.View.Schemaname, catalog.PublicSchemaName), node.View.Relname))
	query, err := s.restrictToVersion3(definer, node.Query)
	if err != nil {
		return err
	}
	view, dependencies, err := definer.DefineView(s.schema, query, syntaxtree.ListNames(node.Aliases))
	if err != nil {
		return err
	}
	if err := checkViewColumns(view); err != nil {
		return err
	}
	created, err := s.newObject(catalog.KindView, node.View)
	if node.Replace && sqlerror.HasCode(err, pgerrcode.DuplicateTable) {
		return s.replaceView(node.View, view, dependencies)
	} else if err != nil {
		return err
	}
	created.View, created.Dependencies = view, dependencies
	s.replaceObject(nil, created)
	return nil
}

func checkViewColumns(view *catalog.View) error {
	for _, column := range view.Columns {
		if column.Type.Kind == types.KindVoid {
			return sqlerror.Newf(pgerrcode.InvalidTableDefinition, `column "%s" has pseudo-type void`, column.Name)
		}
	}
	return nil
}

func (s *statement) replaceView(name *pg.RangeVar, view *catalog.View, dependencies []catalog.Dependency) error {
	// As in PostgreSQL, CREATE on the schema suffices.
	entry, err := s.findEntry(catalog.KindView, wrapName(name, nil))
	if err == nil {
		err = cmp.Or(s.getRoles().CheckSchemaCreate(entry.GetProperties()), s.host.GetPrincipal().CheckOwner(entry))
	}
	if err != nil {
		return err
	}
	previous := entry.(*catalog.Object)
	for position, column := range previous.View.Columns {
		if position >= len(view.Columns) || view.Columns[position].Name != column.Name || view.Columns[position].Type.String() != column.Type.String() {
			return sqlerror.Newf(pgerrcode.InvalidTableDefinition, `cannot drop view column "%s", or change its name or data type`, column.Name)
		}
		view.Columns[position].Comment = column.Comment
	}
	closesCycle := func(dependency catalog.Dependency) bool {
		return s.reachesEntry(&catalog.Object{Dependencies: []catalog.Dependency{dependency}}, previous.ID, map[uint32]bool{})
	}
	// A regclass literal needs its dependency only to restrict DROP.
	dependencies = slices.DeleteFunc(dependencies, func(dependency catalog.Dependency) bool {
		return !view.Query.HasReference(catalog.PartRelation, dependency.ID) && closesCycle(dependency)
	})
	if slices.ContainsFunc(dependencies, closesCycle) {
		s.removeLiteralDependencies(dependencies, closesCycle)
	}
	if slices.ContainsFunc(dependencies, closesCycle) {
		return sqlerror.Newf(pgerrcode.InvalidObjectDefinition, `view "%s" would depend on itself`, previous.Name)
	}
	// In two steps, every dependency counts as new, since the view may now read other columns.
	emptied := previous.Clone()
	emptied.Dependencies = nil
	s.replaceObject(previous, emptied)
	next := previous.Clone()
	next.View, next.Dependencies = view, dependencies
	s.replaceObject(emptied, next)
	s.reserveReachableViews(next)
	return nil
}

// reserveReachableViews gives a new version to each view that view leads to, so that this transaction and one that
// makes such a view lead back cannot both commit. If nothing refers to view, putEntry suffices for that.
func (s *statement) reserveReachableViews(view *catalog.Object) {
	views := s.schema.ListObjects(catalog.KindView)
	if !slices.ContainsFunc(views, func(other *catalog.Object) bool { return slices.Contains(catalog.ListReferencedIDs(other), view.ID) }) {
		return
	}
	isReachable := s.findReachableIDs(view.Dependencies)
	for _, other := range views {
		if _, isChanged := s.objectChanges[other.ID]; isReachable[other.ID] && !isChanged {
			s.replaceObject(other, other.Clone())
		}
	}
}

// findReachableIDs returns the set of the entries that roots lead to.
func (s *statement) findReachableIDs(roots []catalog.Dependency) map[uint32]bool {
	// The search marks them all, since no entry has the ID 0.
	isReachable := map[uint32]bool{}
	s.reachesEntry(&catalog.Object{Dependencies: roots}, 0, isReachable)
	return isReachable
}

// removeLiteralDependencies removes the selected dependencies of regclass literals from the views that roots lead to.
func (s *statement) removeLiteralDependencies(roots []catalog.Dependency, isSelected func(catalog.Dependency) bool) {
	isReachable := s.findReachableIDs(roots)
	for _, view := range s.schema.ListObjects(catalog.KindView) {
		if !isReachable[view.ID] {
			continue
		}
		kept := slices.DeleteFunc(slices.Clone(view.Dependencies), func(dependency catalog.Dependency) bool {
			return isSelected(dependency) && !view.View.Query.HasReference(catalog.PartRelation, dependency.ID)
		})
		if len(kept) < len(view.Dependencies) {
			next := view.Clone()
			next.Dependencies = kept
			s.replaceObject(view, next)
		}
	}
}

// reachesEntry reports whether entry refers to the one with the ID, directly or not.
func (s *statement) reachesEntry(entry catalog.Entry, id uint32, isVisited map[uint32]bool) bool {
	return slices.ContainsFunc(catalog.ListReferencedIDs(entry), func(referencedID uint32) bool {
		referenced := s.schema.GetEntry(referencedID)
		if referenced == nil || isVisited[referencedID] {
			return false
		}
		isVisited[referencedID] = true
		return referencedID == id || s.reachesEntry(referenced, id, isVisited)
	})
}

// dropGroupingViews follows the drop of the primary key of table. A view needs that if it groups by it, and selects other columns.
func (s *statement) dropGroupingViews(table *catalog.Table, command *pg.AlterTableCmd) error {
	for _, view := range s.schema.ListViews() {
		if !slices.Contains(catalog.ListReferencedIDs(view), table.ID) || !planner.LacksGroupingKey(s.schema, view) {
			continue
		}
		if err := s.checkDescribedCascade("constraint "+command.Name+" on "+catalog.DescribeEntry(table), catalog.DescribeEntry(view), command.Behavior); err != nil {
			return err
		}
		s.dropEntry(view.ID)
	}
	return nil
}

// checkNoViewReads precedes a change of the type of a column.
func (s *statement) checkNoViewReads(table *catalog.Table, position int) error {
	for _, view := range s.schema.ListViews() {
		for _, dependency := range view.Dependencies {
			if dependency.ID == table.ID && slices.Contains(dependency.Columns, position) {
				return sqlerror.New(pgerrcode.FeatureNotSupported, "cannot alter type of a column used by a view or rule").
					WithDetail(fmt.Sprintf(`view %s depends on column "%s"`, view.GetKey(), table.Columns[position].Name))
			}
		}
	}
	return nil
}

// replaceViewQuery takes a view or a materialized view.
func (s *statement) replaceViewQuery(entry catalog.Entry, query catalog.Definition) {
	next := catalog.CloneEntry(entry)
	if table, isMaterialized := next.(*catalog.Table); isMaterialized {
		table.Materialized.Query = query
	} else {
		next.(*catalog.Object).View.Query = query
	}
	s.replaceEntry(entry, next)
}
