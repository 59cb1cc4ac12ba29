package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/meta/placement"
	"ordex.invalid/ordex.git/internal/replication"
)

// metaLossDelay lets members that have just started resume by themselves.
const metaLossDelay = 3 * time.Second

// RecoveryPlan says what Recover would discard.
type RecoveryPlan struct {
	// Meta is nil if meta has its quorum.
	Meta   *MetaLoss
	Groups []GroupLoss
	// Rewrites is not set beside a MetaLoss.
	Rewrites []LostRewrite
	// UnreachableGroupIDs lists the groups of which no replica answers.
	UnreachableGroupIDs []uint32
	// unreachable has their losses, for AbandonUnreachableGroups.
	unreachable []GroupLoss
	// IsUnfinished means that an earlier recovery has steps left.
	IsUnfinished bool
	// HasUntracedMoves means that rows may have moved to groups which only stores other than LiveStoreIDs know.
	HasUntracedMoves bool
	LiveStoreIDs     []uint32
}

// MetaLoss describes the member from which meta would continue.
type MetaLoss struct {
	Address string
	// Timestamp is the last of the member, and NewestTimestamp the highest that a store has seen.
	Timestamp, NewestTimestamp uint64

	lastCommitTime int64
	survey         replication.MetaSurvey
	cause          error
}

// GroupLoss describes the replica from which a group would continue.
type GroupLoss struct {
	*metapb.GroupLoss
	StoreID uint32
	// The replica has the group's writes up to ResolvedTimestamp.
	ResolvedTimestamp uint64
	// A restarted replica applies its log only after a commit, so with UnappliedEntryCount the other figures overstate the loss.
	MissingEntryCount, UnappliedEntryCount uint64
	// These are not set beside a MetaLoss.
	TableNames []string
	// EmptyTableNames lists those of which the replica has no row.
	EmptyTableNames             []string
	RangeCount, EmptyRangeCount int
}

// IsEmpty reports whether Recover would do nothing.
func (p *RecoveryPlan) IsEmpty() bool { return p.Meta == nil && len(p.Groups) == 0 && !p.IsUnfinished }

// AbandonUnreachableGroups makes Recover continue them as empty groups. It leaves those beside a MetaLoss, since a store that has
// restarted answers only once meta has recovered.
func (p *RecoveryPlan) AbandonUnreachableGroups() {
	if p.Meta == nil {
		slices.SortFunc(p.unreachable, compareLosses)
		p.Groups, p.UnreachableGroupIDs, p.unreachable = append(p.Groups, p.unreachable...), nil, nil
	}
}

func compareLosses(a, b GroupLoss) int { return cmp.Compare(a.Survivor.GroupId, b.Survivor.GroupId) }

// CheckPreconditions names the processes that must start before Recover.
func (p *RecoveryPlan) CheckPreconditions() error {
	if p.Meta == nil {
		return nil
	}
	return p.Meta.survey.CheckMajority()
}

// PlanRecovery finds the groups, and meta's, whose acknowledged entries no running replica provably holds. It changes nothing.
func (c *Client) PlanRecovery(ctx context.Context) (*RecoveryPlan, error) {
	for startTime := time.Now(); ; {
		survey, err := replication.NewCoordinator(c.node).SurveyMeta(ctx, c.node.Config().MetaAddresses)
		isLost := err == nil && survey.CheckAvailability() != nil
		switch elapsed := time.Since(startTime); {
		case isLost && elapsed > metaLossDelay:
			return c.planMetaRecovery(ctx, survey, survey.CheckAvailability())
		case !isLost && (c.hasMetaLeader(ctx) || elapsed > metaTimeout):
			return c.planGroupRecovery(ctx)
		case !isLost && err == nil:
			if cause := c.findHistoryError(ctx); cause != nil {
				return c.planMetaRecovery(ctx, survey, cause)
			}
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
}

func (c *Client) hasMetaLeader(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := c.meta.GetTopology(ctx)
	return err == nil
}

// findHistoryError returns why the leader of meta's majority serves nothing, if the stores are ahead of it.
func (c *Client) findHistoryError(ctx context.Context) error {
	var calls errgroup.Group
	for _, address := range c.node.Config().MetaAddresses {
		calls.Go(func() error {
			if preview, _ := c.previewMember(ctx, address); preview.HistoryError != "" {
				return errors.New(preview.HistoryError)
			}
			return nil
		})
	}
	return calls.Wait()
}

func (c *Client) previewMember(ctx context.Context, address string) (*metapb.MemberPreview, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	preview := &metapb.MemberPreview{}
	return preview, c.node.GetPeer(address, transport.ClassControl).CallProto(ctx, metapb.MethodPreviewMember, &metapb.Empty{}, preview)
}

func checkRecoverable(clusterVersion version.Cluster, isStandby bool) error {
	if clusterVersion < version.Sale {
		return fmt.Errorf("a recovery needs cluster version %d, but the cluster has version %d", version.Sale, clusterVersion)
	}
	if isStandby {
		return errors.New("the cluster is a standby; create it again from its archive")
	}
	return nil
}

func (c *Client) planMetaRecovery(ctx context.Context, survey replication.MetaSurvey, cause error) (*RecoveryPlan, error) {
	survivor, err := survey.FindSurvivor()
	if err != nil {
		return nil, err
	}
	preview, err := c.previewMember(ctx, survivor.Address)
	if err != nil {
		return nil, fmt.Errorf("read the state of meta member %s: %w", survivor.Address, err)
	}
	for _, alternative := range survey.ListRunningMembers() {
		other, err := c.previewMember(ctx, alternative.Address)
		isAlternative := slices.Contains(survey.ListAlternativeSurvivors(), alternative)
		if err != nil && isAlternative {
			return nil, fmt.Errorf("read the state of meta member %s: %w", alternative.Address, err)
		}
		if other.PreservedTimestamp > preview.Timestamp {
			return nil, fmt.Errorf("meta member %s has timestamp %d in %s, and the members on old copies, such as %s, only %d; "+
				"first make that its data directory, and restart the others on their latest directories, or on empty ones",
				alternative.Address, other.PreservedTimestamp, other.PreservedPath, survivor.Address, preview.Timestamp)
		}
		if other.Timestamp > preview.Timestamp && isAlternative {
			return nil, fmt.Errorf("meta member %s has timestamp %d, and the members on old copies, such as %s, only %d; "+
				"first restart those on their latest directories, or on empty ones", alternative.Address, other.Timestamp, survivor.Address, preview.Timestamp)
		}
	}
	view := feed.NewView()
	err = view.Apply(&metapb.Update{Stores: preview.Stores, Groups: preview.Groups, Required: preview.Required})
	if err := errors.Join(err, checkRecoverable(version.Cluster(preview.ClusterVersion), preview.IsStandby)); err != nil {
		return nil, err
	}
	plan := &RecoveryPlan{Meta: &MetaLoss{Address: survivor.Address, Timestamp: preview.Timestamp, lastCommitTime: preview.LastCommitTime, survey: survey, cause: cause}}
	return plan, c.inspectGroups(ctx, plan, &view, preview.Recovery)
}

func (c *Client) planGroupRecovery(ctx context.Context) (*RecoveryPlan, error) {
	status, err := c.getClusterStatus(ctx)
	if err != nil {
		return nil, err
	}
	view, err := c.getView(ctx)
	if err != nil {
		return nil, err
	}
	plan := &RecoveryPlan{IsUnfinished: status.Recovery != nil, HasUntracedMoves: status.Recovery.GetHasUntracedMoves()}
	for _, store := range view.Topology.ListStores() {
		if store.Live && plan.HasUntracedMoves {
			plan.LiveStoreIDs = append(plan.LiveStoreIDs, store.Id)
		}
	}
	if err := c.inspectGroups(ctx, plan, view, status.Recovery); err != nil || plan.IsEmpty() && len(plan.unreachable) == 0 {
		return plan, err
	}
	if plan.Rewrites, err = c.listLostRewrites(ctx, status.LeaderAddress, view, plan.Groups); err != nil {
		return nil, err
	}
	return plan, checkRecoverable(c.node.GetClusterVersion(), view.Catalog.GetSettings().IsStandby)
}

// inspectGroups adds the losses of all groups to plan, since meta can still name the leader of one that has just been lost.
func (c *Client) inspectGroups(ctx context.Context, plan *RecoveryPlan, view *feed.View, recovery *metapb.Recovery) error {
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(max(maxParallelCalls, len(view.Topology.Stores)))
	for _, group := range view.Topology.ListGroups() {
		calls.Go(func() error {
			loss := GroupLoss{GroupLoss: &metapb.GroupLoss{Required: group.GetRequiredPosition()}}
			needed := cmp.Or(recovery.FindSurvivor(group.Id), loss.Required)
			required := replication.Position{Term: needed.Term, Index: needed.Index}
			var nodes []replication.Node
			for _, storeID := range slices.Concat(group.StoreIds, group.TargetStoreIds) {
				nodes = append(nodes, replication.Node{ID: storeID, Address: view.Topology.GetStore(storeID).Address})
			}
			found := replication.NewCoordinator(c.node).FindSurvivors(ctx, group.Id, required, nodes)
			mayBeReplaced := found.MayBeReplaced(recovery.GetUncheckedEpochs()[group.Id], placement.ReplicaCount)
			if mayBeReplaced {
				found.Position = found.GetLastPosition()
			}
			isLagging := mayBeReplaced || found.Position != required
			loss.Survivor = &metapb.Position{GroupId: group.Id, Term: found.Position.Term, Index: found.Position.Index}
			var newestTimestamp uint64
			var err error
			if len(found.Replicas) > 0 && (isLagging || plan.Meta != nil) {
				loss.StoreID, loss.MissingEntryCount = found.Replicas[0].Node.ID, max(required.Index, found.Position.Index+1)-found.Position.Index
				newestTimestamp, err = c.inspectSurvivor(ctx, view, &loss)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if plan.Meta != nil {
				plan.Meta.NewestTimestamp = max(plan.Meta.NewestTimestamp, newestTimestamp)
			}
			// Meta may have lost every entry that gave the group a required position.
			mayHaveKeys := !found.IsComplete && (plan.Meta != nil || recovery.FindSurvivor(group.Id) != nil)
			if len(found.Replicas) == 0 && (required.Index > 0 || mayHaveKeys) {
				plan.UnreachableGroupIDs = append(plan.UnreachableGroupIDs, group.Id)
				loss.Survivor, loss.IsAbandoned = &metapb.Position{GroupId: group.Id}, true
				loss.TableNames, _ = listTableSpans(view, group.Id)
				plan.unreachable = append(plan.unreachable, loss)
			} else if isLagging {
				plan.Groups = append(plan.Groups, loss)
			}
			return err
		})
	}
	err := calls.Wait()
	slices.Sort(plan.UnreachableGroupIDs)
	slices.SortFunc(plan.Groups, compareLosses)
	return cmp.Or(err, context.Cause(ctx))
}

// tableSpan is a range of one of a table's indexes.
type tableSpan struct {
	*storepb.Span
	tableName string
	isPrimary bool
}

// listTableSpans returns the ranges of a group that belong to tables, and the sorted names of those.
func listTableSpans(view *feed.View, groupID uint32) (tableNames []string, spans []tableSpan) {
	for current := range view.Ranges.All() {
		if current.GroupID != groupID {
			continue
		}
		indexID := encoding.GetIndexID(current.Start)
		if table := view.Catalog.GetTable(view.Catalog.FindTableID(indexID)); table.GetName() != "" {
			tableNames = append(tableNames, table.Name)
			spans = append(spans, tableSpan{&storepb.Span{Start: current.Start, End: current.End}, table.Name, table.Indexes[0].Id == indexID})
		}
	}
	slices.Sort(tableNames)
	return slices.Compact(tableNames), spans
}

// inspectSurvivor completes loss from the replica on its store.
func (c *Client) inspectSurvivor(ctx context.Context, view *feed.View, loss *GroupLoss) (newestTimestamp uint64, err error) {
	request, reply := &storepb.InspectRequest{GroupId: loss.Survivor.GroupId}, &storepb.InspectReply{}
	tableNames, spans := listTableSpans(view, request.GroupId)
	for _, span := range spans {
		request.Spans = append(request.Spans, span.Span)
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if err := c.callStore(ctx, view, view.Topology.GetStore(loss.StoreID), storepb.MethodInspect, request, reply); err != nil {
		return 0, fmt.Errorf("inspect group %d on store %d: %w", request.GroupId, loss.StoreID, err)
	}
	loss.ResolvedTimestamp, loss.TableNames, loss.RangeCount = reply.ResolvedTimestamp, tableNames, len(request.Spans)
	hasRows := map[string]bool{}
	for index, key := range reply.FirstKeys {
		if span := spans[index]; span.isPrimary {
			hasRows[span.tableName] = hasRows[span.tableName] || len(key) > 0
		}
	}
	loss.EmptyTableNames = slices.DeleteFunc(slices.Sorted(maps.Keys(hasRows)), func(name string) bool { return hasRows[name] })
	loss.EmptyRangeCount = len(slices.DeleteFunc(reply.FirstKeys, func(key []byte) bool { return len(key) > 0 }))
	loss.UnappliedEntryCount = loss.Survivor.Index - min(reply.Outcome.Index, loss.Survivor.Index)
	return reply.NewestTimestamp, nil
}

// WriteText writes what the plan would lose.
func (p *RecoveryPlan) WriteText(output io.Writer) {
	if meta := p.Meta; meta != nil {
		fmt.Fprintf(output, "%v.\nMeta would continue from %s, whose last timestamp is %d", meta.cause, meta.Address, meta.Timestamp)
		if meta.lastCommitTime != 0 {
			fmt.Fprintf(output, " (%s)", time.UnixMicro(meta.lastCommitTime).UTC().Format(time.RFC3339))
		}
		fmt.Fprintf(output, ". The highest that a running store has seen is %d.\n", meta.NewestTimestamp)
		fmt.Fprintln(output, "  Later transactions may be lost, wholly or in part, in any table.")
		fmt.Fprintln(output, "  Later schema changes and imports are lost, and possibly all rows of the tables that they created or replaced.")
		fmt.Fprintln(output, "  Values that only such a change permitted are printed, and rounded or set to NULL. If one is in a primary key, its row is deleted.")
		fmt.Fprintln(output, "  A table whose rows moved later to stores that do not answer stays unavailable until those return.")
	}
	for _, loss := range p.Groups {
		if loss.IsAbandoned {
			fmt.Fprintf(output, "Group %d would continue empty, and its stores would delete their replicas if they returned.\n", loss.Survivor.GroupId)
			fmt.Fprintf(output, "  Its rows of the tables %v would be lost, and any that a lost move brought to it.\n", loss.TableNames)
			continue
		}
		fmt.Fprintf(output, "Group %d would continue from store %d, which has %d log entries and lacks at least %d.\n",
			loss.Survivor.GroupId, loss.StoreID, loss.Survivor.Index, loss.MissingEntryCount)
		fmt.Fprintf(output, "  Its part of the transactions after timestamp %d may be lost, and what was imported or moved into it since.\n", loss.ResolvedTimestamp)
		fmt.Fprintln(output, "  So may its older rows of a table that a later schema change rewrote, such as ALTER COLUMN TYPE or ADD PRIMARY KEY.")
		if loss.RangeCount > 0 {
			fmt.Fprintf(output, "  It has %d ranges of the tables %s.\n", loss.RangeCount, strings.Join(loss.TableNames, ", "))
		}
		if len(loss.EmptyTableNames) > 0 {
			fmt.Fprintf(output, "  The store has no row in its ranges of %s. If those had rows, only the missing disks or a backup have them.\n",
				strings.Join(loss.EmptyTableNames, ", "))
		}
		if loss.UnappliedEntryCount > 0 {
			fmt.Fprintf(output, "  The store keeps more than that: it has yet to apply %d of its entries.\n", loss.UnappliedEntryCount)
		} else if loss.EmptyRangeCount > 0 {
			fmt.Fprintf(output, "  %d of the ranges are empty on that store.\n", loss.EmptyRangeCount)
		}
	}
	for _, rewrite := range p.Rewrites {
		fmt.Fprintf(output, "What is left of the rows of %s from before its rewrite would become the table %s.\n", rewrite.TableName, rewrite.KeptTable.GetKey())
	}
	if len(p.UnreachableGroupIDs) > 0 {
		fmt.Fprintf(output, "No replica of groups %v answers. Their tables stay unavailable until one does, or until they are dropped.\n", p.UnreachableGroupIDs)
		if p.Meta != nil || p.IsUnfinished {
			fmt.Fprintln(output, "  So do the tables of groups that may have moved rows to or from them, in steps that meta has lost.")
		}
		if p.Meta != nil {
			fmt.Fprintln(output, "  A store that has restarted answers only once meta has recovered. Groups that were dropped since are not awaited, unless release 0.4 dropped them.")
		} else {
			fmt.Fprintln(output, "  If their disks are lost for good, --abandon-groups continues without their rows.")
		}
	}
	if p.HasUntracedMoves {
		fmt.Fprintf(output, "Rows may have moved in steps that meta has lost, and release 0.4 has not recorded where to. The running stores are %v.\n", p.LiveStoreIDs)
		fmt.Fprintln(output, "  Rows that moved to other stores would be lost, even old ones. First start every store that joined after meta's last timestamp.")
	}
	if p.IsUnfinished {
		fmt.Fprintln(output, "An earlier recovery is unfinished.")
	}
	if !p.IsEmpty() {
		fmt.Fprintln(output, "Open transactions, jobs and replication slots fail. Of rows that then share a unique key, all but one are printed and deleted.")
		fmt.Fprintln(output, "NOT NULL constraints that rows then violate are dropped, and such CHECK constraints become NOT VALID.")
	}
}
