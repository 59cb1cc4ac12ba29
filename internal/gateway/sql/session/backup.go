package session

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
	"ordex.invalid/ordex.git/internal/gateway/sql/jobs"
)

var (
	backupColumnNames  = []string{"backup_name", "table_count", "byte_count"}
	restoreColumnNames = slices.Concat(backupColumnNames, []string{"omitted_foreign_keys"})
)

// backUp takes a location.
func (p *portal) backUp(arguments []types.Datum) ([][]string, error) {
	summary, err := p.engine.jobs.BackUp(p.getContext(), string(arguments[0].Bytes()))
	return formatRow(summary.Name, summary.TableCount, summary.ByteCount), err
}

// startContinuousBackup takes a location, and a retention in the syntax of time.ParseDuration.
func (p *portal) startContinuousBackup(arguments []types.Datum) ([][]string, error) {
	retention, err := time.ParseDuration(string(arguments[1].Bytes()))
	if err != nil {
		return nil, sqlerror.New(pgerrcode.InvalidParameterValue, err.Error())
	}
	summary, err := p.engine.jobs.StartArchiving(p.getContext(), string(arguments[0].Bytes()), retention)
	return formatRow(summary.Name, summary.TableCount, summary.ByteCount), err
}

// stopContinuousBackup takes a location.
func (p *portal) stopContinuousBackup(arguments []types.Datum) ([][]string, error) {
	location := string(arguments[0].Bytes())
	warnings, err := p.engine.jobs.StopArchiving(p.getContext(), location)
	for _, warning := range warnings {
		p.sendWarning(pgerrcode.Warning, warning)
	}
	return formatRow(location), err
}

// follow takes a location.
func (p *portal) follow(arguments []types.Datum) ([][]string, error) {
	if err := p.checkOutsideTransaction("this procedure"); err != nil && !p.engine.services.Client.IsStandby() {
		return nil, err
	}
	location := string(arguments[0].Bytes())
	return formatRow(location), p.engine.jobs.StartFollowing(p.getContext(), location)
}

// restore takes a location, and the names of a backup, of a table in it and of the new table, which may be empty.
func (p *portal) restore(arguments []types.Datum) ([][]string, error) {
	return p.runRestore(jobs.RestoreRequest{BackupName: string(arguments[1].Bytes())}, arguments)
}

// restoreAtTime is restore with a time in place of the name of a backup.
func (p *portal) restoreAtTime(arguments []types.Datum) ([][]string, error) {
	const maxMicroseconds = 1 << 62
	microseconds := arguments[1].Int()
	if microseconds < -maxMicroseconds || microseconds > maxMicroseconds {
		return nil, sqlerror.New(pgerrcode.DatetimeFieldOverflow, "the time to restore is out of range")
	}
	return p.runRestore(jobs.RestoreRequest{Time: new(time.UnixMicro(microseconds - datetime.ConvertFromTime(time.UnixMicro(0))))}, arguments)
}

func (p *portal) runRestore(request jobs.RestoreRequest, arguments []types.Datum) ([][]string, error) {
	request.Location, request.TableName, request.NewTableName = string(arguments[0].Bytes()), string(arguments[2].Bytes()), string(arguments[3].Bytes())
	summary, err := p.engine.jobs.Restore(p.transaction.GuardCommits(p.getContext()), request)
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
	jobs, err := p.engine.jobs.ListJobs(p.getContext())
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
