package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/sequence"
	"ordex.invalid/ordex.git/internal/meta/state"
	"ordex.invalid/ordex.git/internal/replication"
)

// reopeningTimeout is how long a recovery waits for the next closed group.
const reopeningTimeout = time.Minute

// livenessTimeout is how long it waits for a closed group without a live store. A store that has just restarted answers
// the survey before meta lists it as live.
const livenessTimeout = 15 * time.Second

// Recover carries out plan, and writes each change of a table to output. See docs/internals/recovery.md.
func (c *Client) Recover(ctx context.Context, plan *RecoveryPlan, output io.Writer, progress Progress) error {
	if err := c.beginRecovery(ctx, plan, output); err != nil {
		return err
	}
	if err := c.finishRecovery(ctx, output, progress); err != nil || plan.Meta != nil {
		return err // After meta's loss, every group was closed.
	}
	// A late report of a lost store can raise the required position of a group after plan, and a replica can answer only after it.
	remaining, err := c.planGroupRecovery(ctx)
	if err != nil {
		return fmt.Errorf("check for other lost groups; run the command again: %w", err)
	}
	if len(remaining.Groups) > 0 {
		return fmt.Errorf("the reported groups have recovered, but group %d has lost entries too; run the command again for its report", remaining.Groups[0].Survivor.GroupId)
	}
	return nil
}

// finishRecovery waits for the closed groups, and then verifies and opens their tables.
func (c *Client) finishRecovery(ctx context.Context, output io.Writer, progress Progress) error {
	status, err := waitForReopening(ctx, c.getClusterStatus, progress)
	if status.GetRecovery() == nil {
		return err
	}
	if err == nil {
		err = c.runWithKVClient(ctx, func(client *kv.Client) error {
			return (&tableRecovery{Client: c, kv: client, recovery: status.Recovery, output: output, progress: progress}).run(ctx)
		})
	}
	for _, group := range status.Groups {
		if status.Recovery.FindSurvivor(group.Record.Id) != nil {
			err = errors.Join(err, fmt.Errorf("group %d is still closed: %s", group.Record.Id, cmp.Or(group.Problem, "a group without a leader may have some of its rows")))
		}
	}
	if status.Recovery.HasUntracedMoves {
		err = errors.Join(err, errors.New("release 0.4 may have moved rows to stores that joined after meta's last timestamp; start all of those, since the next --confirm continues without the others"))
	} else if len(status.Recovery.Survivors) > 0 && status.Recovery.HasOutdatedCatalog {
		err = errors.Join(err, errors.New("the replicas may be on stores that joined after meta's last timestamp; start those too, or add --abandon-groups if their disks are lost"))
	}
	if err != nil {
		return fmt.Errorf("the recovery is unfinished; remove the cause and run the command again:\n%w", err)
	}
	return nil
}

func (c *Client) beginRecovery(ctx context.Context, plan *RecoveryPlan, output io.Writer) (err error) {
	// Only a plan that the operator has seen accepts a loss.
	command := &metapb.BeginRecoveryCommand{AcceptsUntracedMoves: plan.HasUntracedMoves}
	if plan.Meta != nil {
		if plan, err = c.recoverMeta(ctx, plan); err != nil {
			return err
		}
	}
	for _, loss := range plan.Groups {
		command.Losses = append(command.Losses, loss.GroupLoss)
	}
	if command.KeptTables, err = c.encodeKeptTables(ctx, plan.Rewrites); err != nil {
		return err
	}
	if err := callMeta(ctx, func(ctx context.Context) error { return c.meta.BeginRecovery(ctx, command) }); err != nil {
		return err
	}
	if len(plan.Rewrites) == 0 {
		return nil
	}
	view, err := c.getView(ctx)
	for index, rewrite := range plan.Rewrites {
		// Meta creates no table if the missing stores have returned.
		if err == nil && view.Catalog.GetTable(command.KeptTables[index].Id) != nil {
			fmt.Fprintf(output, "Table %s has what is left of the rows of %s from before its rewrite. Insert those that are missing, and drop it.\n", rewrite.KeptTable.GetKey(), rewrite.TableName)
		}
	}
	return err
}

// recoverMeta returns the plan for the groups. Stores that have restarted without meta answer only now.
func (c *Client) recoverMeta(ctx context.Context, confirmed *RecoveryPlan) (plan *RecoveryPlan, err error) {
	if err := replication.NewCoordinator(c.node).ForceMetaEpoch(ctx, confirmed.Meta.survey, state.WrapCommand(metapb.MethodMarkMetaBehind, nil)); err != nil {
		return nil, err
	}
	for startTime := time.Now(); !c.hasMetaLeader(ctx) && ctx.Err() == nil && time.Since(startTime) < reopeningTimeout; {
		_ = wait.Sleep(ctx, pollInterval) // The next call reports the error.
	}
	if plan, err = c.planGroupRecovery(ctx); err != nil {
		return nil, err
	}
	for _, loss := range plan.Groups {
		if !slices.ContainsFunc(confirmed.Groups, func(other GroupLoss) bool { return other.Survivor.GroupId == loss.Survivor.GroupId }) {
			return nil, fmt.Errorf("meta has recovered, but group %d has lost entries too; run the command again for its report", loss.Survivor.GroupId)
		}
	}
	return plan, nil
}

// waitForReopening returns the status once no group is closed, or none has been reopened for reopeningTimeout or livenessTimeout.
func waitForReopening(ctx context.Context, getStatus func(context.Context) (*metapb.ClusterStatus, error), progress Progress) (*metapb.ClusterStatus, error) {
	totalCount, lastCount := 0, 0
	for progressTime := time.Now(); ; {
		status, err := getStatus(ctx)
		closedCount := countReachableClosedGroups(status)
		if closedCount != lastCount {
			totalCount, lastCount, progressTime = max(totalCount, closedCount), closedCount, time.Now()
			progress.report("re-forming groups", totalCount-closedCount, totalCount)
		}
		isFinal := len(status.GetRecovery().GetSurvivors()) == 0 || closedCount == 0 && time.Since(progressTime) > livenessTimeout
		if err == nil && isFinal || time.Since(progressTime) > reopeningTimeout {
			return status, err
		}
		if err := wait.Sleep(ctx, 4*pollInterval); err != nil {
			return nil, err
		}
	}
}

// countReachableClosedGroups returns the number of closed groups that can reopen with the live stores.
func countReachableClosedGroups(status *metapb.ClusterStatus) int {
	isLive := map[uint32]bool{}
	for _, store := range status.GetStores() {
		isLive[store.Store.Id] = store.Store.Live
	}
	searchedCount, otherCount, isSearchBlocked := 0, 0, status.GetRecovery().GetHasUntracedMoves()
	for _, group := range status.GetGroups() {
		isSearched := slices.Contains(status.Recovery.GetSearchedGroupIds(), group.Record.Id)
		switch {
		case status.Recovery.FindSurvivor(group.Record.Id) == nil:
		case !slices.ContainsFunc(group.Record.StoreIds, func(id uint32) bool { return isLive[id] }):
			isSearchBlocked = isSearchBlocked || isSearched
		case isSearched && group.LeaderStoreId != 0:
			searchedCount++
		default:
			otherCount++
		}
	}
	if isSearchBlocked {
		return otherCount
	}
	return searchedCount + otherCount
}

// tableRecovery has the steps of a recovery that need the schema. No session can use its tables meanwhile.
type tableRecovery struct {
	*Client
	kv       *kv.Client
	recovery *metapb.Recovery
	output   io.Writer
	progress Progress
}

func (r *tableRecovery) run(ctx context.Context) error {
	schema, err := r.loadSchema(ctx)
	if err == nil && r.recovery.HasOutdatedSequences {
		err = r.advanceSequences(ctx, schema)
	}
	if err == nil {
		// A gateway can store statistics meanwhile.
		err = repeatCall(ctx, func() error { return r.invalidateForeignKeys(ctx) })
	}
	if err != nil {
		return err
	}
	for _, table := range schema.ListTables() {
		if !table.IsUnverified {
			continue
		}
		if cause := r.verifyTable(ctx, table); cause != nil {
			err = errors.Join(err, fmt.Errorf("table %s: %w", table.GetKey(), cause))
		}
	}
	return err
}

func (r *tableRecovery) loadSchema(ctx context.Context) (*catalog.Catalog, error) {
	view, err := r.kv.RefreshView(ctx)
	if err != nil {
		return nil, err
	}
	return ddl.DecodeArchivedCatalog(view.Catalog)
}

func (r *tableRecovery) recordStep(ctx context.Context, command *metapb.AdvanceRecoveryCommand) error {
	command.Timestamp = r.recovery.Timestamp
	return callMeta(ctx, func(ctx context.Context) error { return r.meta.AdvanceRecovery(ctx, command) })
}

func (r *tableRecovery) advanceSequences(ctx context.Context, schema *catalog.Catalog) error {
	if err := sequence.ReserveLostValues(ctx, r.kv, schema); err != nil {
		return err
	}
	return r.recordStep(ctx, &metapb.AdvanceRecoveryCommand{HasAdvancedSequences: true})
}

// commit commits what write adds to a transaction at a new snapshot.
func (r *tableRecovery) commit(ctx context.Context, write func(*kv.Reader, *kv.Transaction) error) error {
	reader := r.kv.NewReader()
	defer reader.End()
	if err := reader.Begin(ctx); err != nil {
		return err
	}
	transaction := r.kv.BeginTransaction(reader)
	defer transaction.Rollback()
	if err := write(reader, transaction); err != nil {
		return err
	}
	return transaction.Commit(ctx)
}

// invalidateForeignKeys marks those from and to the unverified tables as NOT VALID, since either side may have lost rows.
func (r *tableRecovery) invalidateForeignKeys(ctx context.Context) error {
	var statements []string
	err := r.commit(ctx, func(reader *kv.Reader, transaction *kv.Transaction) error {
		schema, err := ddl.DecodeArchivedCatalog(reader.Snapshot().Catalog)
		if err != nil {
			return err
		}
		change := &metapb.CatalogChange{}
		for _, table := range schema.ListTables() {
			next, previousCount := table.Clone(), len(statements)
			for index := range next.ForeignKeys {
				key := &next.ForeignKeys[index]
				if parent, found := schema.GetTable(key.ParentName); !key.IsNotValid && (table.IsUnverified || found && parent.IsUnverified) {
					key.IsNotValid = true
					statements = append(statements, formatAlterTable(table, "VALIDATE CONSTRAINT "+catalog.QuoteName(key.Name)))
				}
			}
			if len(statements) == previousCount {
				continue
			}
			tableChange, err := ddl.NewTableChange(table, next, true)
			if err != nil {
				return err
			}
			change.Tables = append(change.Tables, tableChange)
			transaction.SetCatalogChange(change)
		}
		return nil
	})
	if err == nil && len(statements) > 0 {
		fmt.Fprintf(r.output, "These foreign keys are now NOT VALID. To find rows without a parent, run:\n  %s\n", strings.Join(statements, "\n  "))
	}
	return err
}

// verifyTable repairs the indexes of table until their digests agree with its rows, and then opens it to sessions.
func (r *tableRecovery) verifyTable(ctx context.Context, table *catalog.Table) error {
	for _, index := range table.Indexes {
		for current := range r.kv.Mirror.GetLatestView().Ranges.Clip(rangemap.GetIndexStart(index.ID), rangemap.GetIndexStart(index.ID+1)) {
			if r.recovery.FindSurvivor(current.GroupID) != nil {
				return fmt.Errorf("group %d has a range of it", current.GroupID)
			}
		}
	}
	if len(table.Indexes) > 0 {
		if err := r.repairRows(ctx, table); err != nil {
			return err
		}
	}
	// The first pass can delete rows, whose entries the second deletes.
	const maxPassCount = 2
	for passCount := 0; len(table.Indexes) > 1; passCount++ {
		current, indexes, err := r.findWrongIndexes(ctx, table)
		if err != nil {
			return cmp.Or(r.findUnindexableRows(ctx, table), err)
		}
		if len(indexes) == 0 {
			break
		}
		if passCount == maxPassCount {
			return fmt.Errorf("index %q still differs from the rows; drop it", indexes[0].Name)
		}
		for _, index := range indexes {
			if err := (&indexRepair{tableRecovery: r, table: current, index: index}).run(ctx); err != nil {
				return fmt.Errorf("repair index %q: %w", index.Name, err)
			}
		}
	}
	return r.recordStep(ctx, &metapb.AdvanceRecoveryCommand{VerifiedTableIds: []uint32{table.ID}})
}

// findWrongIndexes returns the current version of table, and its indexes that differ from the rows.
func (r *tableRecovery) findWrongIndexes(ctx context.Context, table *catalog.Table) (*catalog.Table, []*catalog.Index, error) {
	reader := r.kv.NewReader()
	defer reader.End()
	if err := reader.Begin(ctx); err != nil {
		return nil, nil, err
	}
	checker := newChecker(r.Client, r.progress)
	checker.hasIntactFiles = true
	if _, err := checker.digestTables(ctx, reader, table.GetKey()); err != nil || len(checker.report.Problems) > 0 {
		return nil, nil, cmp.Or(err, errors.New(strings.Join(checker.report.Problems, "; ")))
	}
	current := checker.tables[table.GetPrimaryIndex().ID]
	if current == nil {
		return nil, nil, errors.New("it was renamed, replaced or dropped meanwhile")
	}
	return current, slices.DeleteFunc(slices.Clone(current.Indexes[1:]), checker.matchesRows), nil
}
