package session

import (
	"context"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// functionHost gives SQL functions their session. It implements expr.Session, planner.SequenceSource
// and pgcatalog.Source.
type functionHost struct{ *components }

func (h functionHost) GetUser() string                        { return h.GetPrincipal().Name }
func (functionHost) GetDatabase() string                      { return catalog.DatabaseName }
func (h functionHost) GetBackendPID() int32                   { return h.backend.ProcessID }
func (h functionHost) GetStatementContext() context.Context   { return h.getContext() }
func (h functionHost) CheckInterrupt() error                  { return h.backend.GetCancellation() }
func (h functionHost) GetSetting(name string) (string, error) { return h.settings.Current.Get(name) }

func (h functionHost) GetSearchPath() []string {
	schema, err := h.transaction.GetCatalog(h.getContext())
	if err != nil {
		return nil
	}
	return schema.GetFullSearchPath()
}

func (h functionHost) GetPrincipal() *catalog.Principal {
	return h.transaction.GetPrincipal()
}

func (h functionHost) SetSetting(name string, value *string, isLocal bool) error {
	if err := h.transaction.ConfirmSnapshot(h.getContext()); err != nil {
		return err
	}
	return h.changeSettings(func() error {
		if value == nil {
			return h.settings.Reset(name, isLocal)
		}
		return h.settings.Set(name, *value, isLocal)
	})
}

func (h functionHost) NewEnvironment(transactionTime int64) types.Environment {
	return h.settings.Current.NewEnvironment(transactionTime)
}

func (h functionHost) SignalBackend(processID int32, terminates bool) (bool, error) {
	if err := h.transaction.ConfirmSnapshot(h.getContext()); err != nil {
		return false, err
	}
	signal := &metapb.SessionSignal{ProcessId: processID, Terminates: terminates}
	if principal := h.GetPrincipal(); !principal.IsSuperuser {
		signal.RoleIds = principal.ListRoleIDs()
	}
	return h.engine.registry.Signal(h.getContext(), signal)
}

func (h functionHost) IsKeyVacated(index *catalog.Index, row []types.Datum) bool {
	return h.execution.IsKeyVacated(index, row)
}

func (h functionHost) TrackKey(index *catalog.Index, row []types.Datum) bool {
	return h.execution.TrackKey(index, row)
}

func (h functionHost) ReserveKeys(arbiters []*catalog.Index, row []types.Datum) bool {
	return h.execution.ReserveKeys(arbiters, row)
}

func (h functionHost) ListSettings() [][2]string { return h.settings.Current.List() }

func (h functionHost) ListSessions() ([]*metapb.Session, error) {
	// A warning must not be sent twice.
	if err := h.transaction.ConfirmSnapshot(h.getContext()); err != nil {
		return nil, err
	}
	sessions, warning := h.engine.registry.List(h.getContext())
	if warning != "" {
		h.sendWarning(pgerrcode.Warning, warning)
	}
	h.hideForeignSessions(sessions)
	return sessions, nil
}
