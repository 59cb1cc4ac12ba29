package metapb

import (
	"slices"

	"ordex.invalid/ordex.git/internal/base/transport"
)

// The methods of a recovery, from cluster version 4 on. All but the last are log commands.
const (
	MethodMarkMetaBehind  transport.Method = 182 // Empty; a forced epoch logs it, or a search before cluster version 5
	MethodBeginRecovery   transport.Method = 183 // BeginRecoveryCommand; Empty
	MethodAdvanceRecovery transport.Method = 184 // AdvanceRecoveryCommand; Empty
	MethodPreviewMember   transport.Method = 185 // Empty to any member; MemberPreview
	MethodLimitHistory    transport.Method = 188 // only in the log: LimitHistoryCommand
)

// The names of the counters whose values a recovery must not repeat.
const (
	GatewayIDCounter      = "meta/gateway_id"
	CatalogIDCounter      = "catalog_id"
	SequenceCounterPrefix = "sequence/"
)

// FindSurvivor returns nil unless the group is closed. It accepts nil.
func (r *Recovery) FindSurvivor(groupID uint32) *Position {
	if index := slices.IndexFunc(r.GetSurvivors(), func(survivor *Position) bool { return survivor.GroupId == groupID }); index >= 0 {
		return r.Survivors[index]
	}
	return nil
}

// IsUnfinished reports whether any step is left. It accepts nil.
func (r *Recovery) IsUnfinished() bool {
	return r != nil && (r.IsMetaBehind || len(r.Survivors) > 0 || r.HasOutdatedSequences || r.UnverifiedTableCount > 0)
}
