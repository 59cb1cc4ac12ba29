package session

import "ordex.invalid/ordex.git/internal/gateway/sql/admission"

// startAdmitted is start, with a slot if the statement is a query. Only a transaction's first one may wait for that.
func (p *portal) startAdmitted(isLast bool) error {
	if !p.prepared.isQuery {
		return p.start(isLast)
	}
	class := admission.Page
	if p.prepared.isWriting {
		class = admission.Write
	}
	if p.transaction.IsSnapshotUsed() || p.transaction.HoldsExplicitLocks() {
		p.ticket.AcquireNow(class)
	} else if err := p.ticket.Acquire(p.getContext(), class); err != nil {
		p.result = result{}
		return err
	}
	defer p.ticket.Release()
	return p.start(isLast)
}

// commit ends the transaction outside a query.
func (c *components) commit() error {
	if c.transaction.HasChanges() {
		c.ticket.AcquireNow(admission.Write)
		defer c.ticket.Release()
	}
	return c.transaction.Commit(c.getContext())
}
