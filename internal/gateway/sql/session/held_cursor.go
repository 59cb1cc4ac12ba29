package session

import (
	"cmp"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/settings"
)

// heldCursorHost is the session of a cursor WITH HOLD. PostgreSQL computes the cursor's rows when its transaction commits.
// Here they are computed on demand, so its functions must go on seeing the session as it was at that time.
type heldCursorHost struct {
	functionHost
	declaredSchema *catalog.Catalog
	// committedSettings, principal and searchPath are nil until the commit.
	committedSettings *settings.Values
	principal         *catalog.Principal
	searchPath        []string
}

// freeze precedes each commit. Only the first call has an effect.
func (h *heldCursorHost) freeze() {
	if h.committedSettings == nil {
		h.committedSettings, h.principal = h.settings.Current, h.functionHost.GetPrincipal()
		h.searchPath = h.transaction.ApplySearchPath(h.declaredSchema).GetFullSearchPath()
		h.declaredSchema = nil
	}
}

func (h *heldCursorHost) getSettings() *settings.Values {
	return cmp.Or(h.committedSettings, h.settings.Current)
}

func (h *heldCursorHost) GetSetting(name string) (string, error) { return h.getSettings().Get(name) }
func (h *heldCursorHost) ListSettings() [][2]string              { return h.getSettings().List() }
func (h *heldCursorHost) GetUser() string                        { return h.GetPrincipal().Name }

func (h *heldCursorHost) GetPrincipal() *catalog.Principal {
	return cmp.Or(h.principal, h.functionHost.GetPrincipal())
}

func (h *heldCursorHost) GetSearchPath() []string {
	if h.committedSettings == nil {
		return h.functionHost.GetSearchPath()
	}
	return h.searchPath
}
