package metapb

import (
	"slices"

	"ordex.invalid/ordex.git/internal/base/version"
)

// SetPreconditions stores preconditions in the fields that meta reads at clusterVersion.
func (c *Commit) SetPreconditions(preconditions []*Precondition, clusterVersion version.Cluster) {
	if clusterVersion >= version.Sale {
		c.Preconditions = preconditions
		return
	}
	for _, precondition := range preconditions {
		switch precondition.Kind {
		case PreconditionKind_PRECONDITION_KIND_TABLE:
			c.Tables = append(c.Tables, &TableVersion{TableId: uint32(precondition.Id), Version: precondition.Version})
		case PreconditionKind_PRECONDITION_KIND_SEQUENCE:
			c.UsedSequences = append(c.UsedSequences, &TableVersion{TableId: uint32(precondition.Id), Version: precondition.Version})
		case PreconditionKind_PRECONDITION_KIND_ADVISORY_OWNER:
			c.AdvisoryVersion = &AdvisoryVersion{OwnerId: precondition.Id, Sequence: precondition.Version}
		}
	}
}

// ListPreconditions returns the preconditions of a commit of any cluster version.
func (c *Commit) ListPreconditions() []*Precondition {
	preconditions := slices.Clip(c.Preconditions)
	if owner := c.AdvisoryVersion; owner != nil {
		preconditions = append(preconditions, &Precondition{Kind: PreconditionKind_PRECONDITION_KIND_ADVISORY_OWNER, Id: owner.OwnerId, Version: owner.Sequence})
	}
	for _, used := range c.Tables {
		preconditions = append(preconditions, &Precondition{Kind: PreconditionKind_PRECONDITION_KIND_TABLE, Id: uint64(used.TableId), Version: used.Version})
	}
	for _, used := range c.UsedSequences {
		preconditions = append(preconditions, &Precondition{Kind: PreconditionKind_PRECONDITION_KIND_SEQUENCE, Id: uint64(used.TableId), Version: used.Version})
	}
	return preconditions
}
