package catalog

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// MaterializedView is the query of a table whose rows only REFRESH replaces. It needs cluster version 4.
type MaterializedView struct {
	// Query, SearchPath and Dependencies are as in a view.
	Query        Definition   `json:"query"`
	SearchPath   []string     `json:"search_path,omitempty"`
	Dependencies []Dependency `json:"dependencies,omitempty"`
	IsPopulated  bool         `json:"populated,omitempty"`
}

// GetView returns entry if it is a view, the view that defines it if it is a materialized view, and otherwise nil.
func GetView(entry Entry) *Object {
	if object, isObject := entry.(*Object); isObject && object.View != nil {
		return object
	}
	table, isTable := entry.(*Table)
	if !isTable || table.Materialized == nil {
		return nil
	}
	// Only the hidden key follows the columns of the query.
	view := &View{Query: table.Materialized.Query, SearchPath: table.Materialized.SearchPath, Columns: table.Columns[:len(table.Columns)-1]}
	return &Object{ID: table.ID, Kind: KindMaterializedView, Name: table.Name, Properties: table.Properties, Dependencies: table.Materialized.Dependencies, View: view}
}

// ListViews returns GetView of all views and materialized views.
func (c *Catalog) ListViews() []*Object {
	views := slices.Clip(c.ListObjects(KindView))
	for _, table := range c.ListTables() {
		if view := GetView(table); view != nil {
			views = append(views, view)
		}
	}
	return views
}

// CheckNotMaterialized refuses an action, such as "change", if t is a materialized view.
func (t *Table) CheckNotMaterialized(action string) error {
	if t.Materialized == nil {
		return nil
	}
	return sqlerror.Newf(pgerrcode.WrongObjectType, `cannot %s materialized view "%s"`, action, t.Name)
}

// CheckPopulated precedes a read of t.
func (t *Table) CheckPopulated() error {
	if t.Materialized == nil || t.Materialized.IsPopulated {
		return nil
	}
	return sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState, `materialized view "%s" has not been populated`, t.Name).
		WithHint("Use the REFRESH MATERIALIZED VIEW command.")
}
