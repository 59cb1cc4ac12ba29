package session

import (
	"cmp"
	"fmt"
	"strings"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/data/types"
)

// joinImport takes a table name, a shard's index, the shard count, and the shard's part count and fingerprint.
func (p *portal) joinImport(arguments []types.Datum) ([][]string, error) {
	table, err := p.resolveTableArgument(arguments[0])
	if err == nil {
		err = cmp.Or(table.CheckNotMaterialized("import into"), table.CheckWritable(), p.transaction.UseSnapshot(p.getContext()))
	}
	if err != nil {
		return nil, err
	}
	shard := &bulkpb.Shard{PartCount: uint32(arguments[3].Int()), Fingerprint: string(arguments[4].Bytes())}
	jobID, err := p.engine.jobs.JoinImport(p.getContext(), p.transaction.GetReader(), table,
		uint32(arguments[1].Int()), uint32(arguments[2].Int()), shard, p.settings.Current.Get)
	return formatRow(jobID), err
}

// getImportStatus takes a job ID and a shard's index.
func (p *portal) getImportStatus(arguments []types.Datum) ([][]string, error) {
	ctx, shardIndex := p.getContext(), uint32(arguments[1].Int())
	job, err := p.engine.jobs.OpenImport(ctx, uint64(arguments[0].Int()))
	if err != nil {
		return nil, err
	}
	needsSample, err := job.NeedsSample(ctx, shardIndex)
	if err != nil {
		return nil, err
	}
	partIndexes, err := job.ListNeededParts(ctx, shardIndex)
	status := job.Status
	return formatRow(status.GetStateName(), status.RowCount, status.FinishedStepCount, status.StepCount,
		needsSample, strings.Trim(fmt.Sprint(partIndexes), "[]")), err
}

// claimImportPart takes a job ID.
func (p *portal) claimImportPart(arguments []types.Datum) ([][]string, error) {
	job, err := p.engine.jobs.OpenImport(p.getContext(), uint64(arguments[0].Int()))
	if err != nil {
		return nil, err
	}
	number, err := job.Claim(p.getContext())
	return formatRow(number), err
}

// advanceImport takes a job ID.
func (p *portal) advanceImport(arguments []types.Datum) ([][]string, error) {
	job, err := p.engine.jobs.OpenImport(p.getContext(), uint64(arguments[0].Int()))
	if err != nil {
		return nil, err
	}
	return formatRow(job.Status.Id), job.Advance(p.transaction.GuardCommits(p.getContext()), p.transaction)
}

// cancelImport takes a table name. It returns no row if the table has no open import.
func (p *portal) cancelImport(arguments []types.Datum) ([][]string, error) {
	table, err := p.resolveTableArgument(arguments[0])
	if err != nil {
		return nil, err
	}
	jobID, err := p.engine.jobs.CancelImport(p.getContext(), table)
	if jobID == 0 {
		return nil, err
	}
	return formatRow(jobID), err
}

// formatRow returns the result of a procedure with one row.
func formatRow(values ...any) [][]string {
	row := make([]string, len(values))
	for i, value := range values {
		row[i] = fmt.Sprint(value)
	}
	return [][]string{row}
}
