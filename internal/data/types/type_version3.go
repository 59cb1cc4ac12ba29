package types

// NeedsVersion4 reports whether the nodes of release 0.3 lack t.
func (t Type) NeedsVersion4() bool {
	return t.Kind == KindTime || t.Kind == KindLSN || t.Kind == KindRegConfig || t.Element().IsTextSearch()
}
