package continuous

import (
	"context"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// Verify reads every file of base and of the log files that continue it up to lastNumber. It fails if one is missing or damaged.
func (a *Archive) Verify(ctx context.Context, base *Base, lastNumber uint64) error {
	firstNumber := base.Progress.LogNumber + 1
	verifyLog := func(ctx context.Context, index int) (struct{}, error) {
		return struct{}{}, a.verifyLog(ctx, firstNumber+uint64(index))
	}
	for _, err := range readAhead(ctx, int(lastNumber)+1-int(firstNumber), concurrentLogCount, verifyLog) {
		if err != nil {
			return err
		}
	}
	return a.verifyBase(ctx, base)
}

// IsFileError reports whether err is damage, or a failed access while the location responds, as to an object in cold storage.
func (a *Archive) IsFileError(ctx context.Context, err error) bool {
	if !sqlerror.HasCode(err, pgerrcode.IOError) {
		return IsDamage(err)
	}
	_, err = a.listEntries(ctx, logDirectory)
	return err == nil
}

func (a *Archive) verifyBase(ctx context.Context, base *Base) error {
	if err := a.readFile(ctx, getBaseName(base.Number), &Base{}); err != nil {
		return err
	}
	return a.verifyExport(ctx, base.Export)
}

func (a *Archive) verifyExport(ctx context.Context, export *Export) error {
	if len(export.Manifest.Extents) == 0 {
		return nil
	}
	files, err := backup.Open(ctx, a.GetLocation(export.Directory))
	if err != nil {
		return err
	}
	return files.VerifySegments(ctx, export.Manifest.Extents)
}

// verifyLog reads a log file with its parts and exports.
func (a *Archive) verifyLog(ctx context.Context, number uint64) error {
	file, err := a.ReadLog(ctx, number)
	if err != nil {
		return err
	}
	for _, name := range file.PartNames {
		if err := a.readFile(ctx, name, &Block{}); err != nil {
			return err
		}
	}
	for _, export := range file.Exports {
		if err := a.verifyExport(ctx, export); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// listIntactLogs returns the numbers of the log files that pass verifyLog. It gives the errors of the others to reportDamage.
func (a *Archive) listIntactLogs(ctx context.Context, reportDamage func(error)) (intactNumbers []uint64, _ error) {
	numbers, err := a.listLogNumbers(ctx)
	verifyLog := func(ctx context.Context, index int) (uint64, error) {
		return numbers[index], a.verifyLog(ctx, numbers[index])
	}
	for number, err := range readAhead(ctx, len(numbers), concurrentLogCount, verifyLog) {
		switch {
		case err == nil:
			intactNumbers = append(intactNumbers, number)
		case a.IsFileError(ctx, err):
			reportDamage(err)
		default:
			return nil, err
		}
	}
	return intactNumbers, err
}
