package mutation

import "ordex.invalid/ordex.git/internal/data/expr"

// ListMutableChecks returns the names of the CHECK constraints whose result can depend on the session or the clock.
func (t *Table) ListMutableChecks() (names []string) {
	for i, condition := range t.checks {
		if !expr.IsImmutable(condition) {
			names = append(names, t.Checks[i].Name)
		}
	}
	return names
}
