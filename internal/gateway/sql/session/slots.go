package session

import (
	"math"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/changelog"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/publisher"
)

func (e *Engine) getPublisherServices() publisher.Services {
	return publisher.Services{Client: e.services.Client, Pool: e.pool, TempDirectory: e.config.TempDirectory}
}

func (e *Engine) getSystemID() int64 {
	return int64(uint64(e.services.Client.Node.ClusterID()) & math.MaxInt64)
}

// openSlots sets c.slots if the user has the privilege in schema.
func (c *components) openSlots(schema *catalog.Catalog) error {
	if c.slots == nil {
		c.slots = publisher.NewSlots(c.engine.getPublisherServices(), functionHost{c})
	}
	return schema.CheckReplication(schema.NewPrincipal(c.transaction.GetPrincipal().ID))
}

// SendWarning implements publisher.Host.
func (h functionHost) SendWarning(warning *sqlerror.Error) { h.sendNotice("WARNING", warning) }

// The other methods implement pgcatalog.SlotSource.

func (h functionHost) GetSlots() (pgcatalog.Slots, error) {
	if err := h.transaction.ConfirmSnapshot(h.getContext()); err != nil {
		return nil, err
	}
	schema, err := h.transaction.GetCatalog(h.getContext())
	if err == nil {
		err = h.openSlots(schema)
	}
	return h.slots, err
}

func (h functionHost) ListSlots() ([]*metapb.Slot, error) {
	return h.engine.getPublisherServices().ListSlots(h.getContext())
}

func (h functionHost) GetCurrentLSN() (uint64, error) {
	return h.engine.getPublisherServices().FetchCurrentLSN(h.getContext())
}

func (h functionHost) GetLastRecovery() (systemID int64, lsn uint64, err error) {
	// The checksum in the name of a snapshot follows from systemID, so it needs the privilege of IDENTIFY_SYSTEM.
	if _, err := h.GetSlots(); err != nil {
		return 0, 0, err
	}
	list, err := h.engine.services.Client.Meta.FetchSlotList(h.getContext())
	if err != nil || list.RecoveryTimestamp == nil {
		return 0, 0, err
	}
	if *list.RecoveryTimestamp != 0 {
		lsn = changelog.ConvertToLSN(*list.RecoveryTimestamp)
	}
	return h.engine.getSystemID(), lsn, nil
}

func (h functionHost) ExportSnapshot() (string, error) {
	return h.transaction.ExportSnapshot(h.getContext(), h.backend.ProcessID)
}

func (h functionHost) GetExternalTransactionID() (uint64, error) {
	return h.transaction.GetExternalID(h.getContext())
}
