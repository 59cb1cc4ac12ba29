package session

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/data/types"
)

var (
	backupColumnNames  = []string{"backup_name", "table_count", "byte_count"}
	restoreColumnNames = slices.Concat(backupColumnNames, []string{"omitted_foreign_keys"})
)

// backUp takes a location.
func (p *portal) backUp(arguments []types.Datum) ([][]string, error) {
	summary, err := p.engine.services.Schemas.BackUp(p.getContext(), string(arguments[0].Bytes()))
	return formatRow(summary.Name, summary.TableCount, summary.ByteCount), err
}

// restore takes a location, and the names of a backup, of a table in it and of the new table, which may be empty.
func (p *portal) restore(arguments []types.Datum) ([][]string, error) {
	getText := func(index int) string { return string(arguments[index].Bytes()) }
	summary, err := p.engine.services.Schemas.Restore(p.transaction.GuardCommits(p.getContext()), getText(0), getText(1), getText(2), getText(3))
	if err != nil {
		return nil, err
	}
	for _, description := range summary.DifferingObjects {
		p.sendWarning(pgerrcode.Warning, description)
	}
	omittedKeys, err := json.Marshal(summary.OmittedForeignKeys)
	return formatRow(summary.Name, summary.TableCount, summary.ByteCount, string(omittedKeys)), err
}

func (p *portal) listJobs([]types.Datum) (rows [][]string, err error) {
	jobs, err := p.engine.services.Schemas.ListJobs(p.getContext())
	for _, job := range jobs {
		rows = append(rows, formatRow(job.Id, job.GetKindName(), job.Description, job.GetStateName(), job.FinishedStepCount, job.StepCount)...)
	}
	return rows, err
}

func (p *portal) listDatabaseSettings([]types.Datum) (rows [][]string, err error) {
	if _, err := p.transaction.GetCatalog(p.getContext()); err != nil {
		return nil, err
	}
	if err := p.transaction.UseSnapshot(p.getContext()); err != nil {
		return nil, err
	}
	values := p.transaction.GetReader().Snapshot().Catalog.GetSettings().Values
	for _, name := range slices.Sorted(maps.Keys(values)) {
		rows = append(rows, []string{name, values[name]})
	}
	return rows, nil
}
