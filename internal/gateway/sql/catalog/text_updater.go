package catalog

// KeepClockLiteralsSetting names the setting under which a new default, CHECK or view stores a literal such as 'now',
// or one without a time zone, unresolved.
const KeepClockLiteralsSetting = "ordex.keep_clock_literals"

// TextUpdater rewrites the stored SQL that would mean something else in a new definition. That takes the binder, which
// imports this package. Each function returns the stored text if it needs no change.
type TextUpdater struct {
	UpdateDefault func(column *Column) string
	UpdateCheck   func(table *Table, expression string) string
	// groupsDependentColumns adds to each GROUP BY the columns that only a primary key in it determines.
	// wholeRowIndexes refers to ListRelationReferences of text, and has the relations whose row is used as one value. It is
	// complete only if a relation has gained or lost a column.
	UpdateView func(schema *Catalog, view *Object, groupsDependentColumns bool) (text string, wholeRowIndexes []int)
}

var textUpdater = TextUpdater{
	UpdateDefault: func(column *Column) string { return column.Default },
	UpdateCheck:   func(_ *Table, expression string) string { return expression },
	UpdateView:    func(_ *Catalog, view *Object, _ bool) (string, []int) { return view.View.Query, nil },
}

// RegisterTextUpdater makes all formatted definitions use updater. It may be called only during initialization.
func RegisterTextUpdater(updater TextUpdater) { textUpdater = updater }
