package continuous

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"

	"ordex.invalid/ordex.git/internal/api/commitclock"
	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// Plan is the state of a cluster at a timestamp, in terms of the archive's files.
type Plan struct {
	// Timestamp was the latest at Time.
	Timestamp uint64
	Time      int64
	// LogNumber is that of the last log file.
	LogNumber uint64
	// IsAtEnd reports that PlanNextFiles has found no log file after that.
	IsAtEnd bool
	Catalog *feed.Catalog
	// Counters has the next value of each counter, at Timestamp or later.
	Counters map[string]uint64
	// Exports has, by index ID, the entries to which the later changes apply.
	Exports map[uint32]*Export

	archive *Archive
	base    *Base
	blocks  []plannedBlock
	// concurrentBlockCount blocks are read at once. A standby with small blocks reads all.
	concurrentBlockCount int
	// publicationTimes has the last time that does not need an export.
	publicationTimes map[*Export]int64
}

// plannedBlock is a Block of which the commits in (after, through] count.
type plannedBlock struct {
	// partName is empty for the block in the log file itself.
	partName                  string
	logNumber, after, through uint64
	// previousTime is the last that does not need the block.
	previousTime int64
	// content is nil unless the block has been read with its log file.
	content *Block
}

func (a *Archive) newEmptyPlan(timestamp uint64, catalog *feed.Catalog) *Plan {
	return &Plan{
		Timestamp: timestamp, Catalog: catalog, Counters: map[string]uint64{}, Exports: map[uint32]*Export{}, archive: a,
		publicationTimes: map[*Export]int64{}, concurrentBlockCount: concurrentPartCount,
	}
}

func (a *Archive) newPlan(base *Base) *Plan {
	p := a.newEmptyPlan(base.Export.Manifest.Timestamp, new(feed.Catalog).Edit(base.Catalog))
	p.base, p.Time, p.LogNumber = base, base.Time, base.Progress.LogNumber
	p.raiseCounters(base.Counters)
	p.addExport(base.Export)
	return p
}

func (p *Plan) raiseCounters(counters map[string]uint64) {
	for name, value := range counters {
		p.Counters[name] = max(p.Counters[name], value%metapb.RetiredCounterValue)
	}
}

func (p *Plan) addExport(export *Export) {
	for _, indexID := range export.IndexIds {
		if export.Directory != "" || p.Exports[indexID] == nil {
			p.Exports[indexID] = export
		}
	}
}

// addLog advances the plan by the next log file of its chain, up to end.
func (p *Plan) addLog(file *LogFile, end commitclock.Sample) {
	p.LogNumber = file.Progress.LogNumber
	p.raiseCounters(file.Interval.Counters)
	isAdded := func(timestamp uint64) bool { return p.Timestamp < timestamp && timestamp <= end.Timestamp }
	for _, edit := range file.Interval.CatalogEdits {
		if isAdded(edit.Version) {
			p.Catalog = p.Catalog.Edit(edit)
		}
	}
	for _, export := range file.Exports {
		if export.Directory == "" || isAdded(export.Manifest.Timestamp) {
			p.addExport(export)
			p.publicationTimes[export] = p.Time
		}
	}
	partNames := file.PartNames
	if file.Block != nil {
		partNames = append(partNames, "")
	}
	for _, name := range partNames {
		if isAdded(end.Timestamp) {
			p.blocks = append(p.blocks, plannedBlock{name, file.Progress.LogNumber, p.Timestamp, end.Timestamp, p.Time, nil})
		}
	}
	if end.Timestamp >= p.Timestamp {
		p.Timestamp, p.Time = end.Timestamp, end.Time
	}
}

// VisitChanges passes all changes that follow the exports to visit, in commit order. Each is valid during the call.
func (p *Plan) VisitChanges(ctx context.Context, visit func(storepb.Change)) error {
	index := 0
	for records, err := range readAhead(ctx, len(p.blocks), p.concurrentBlockCount, p.readBlock) {
		block := p.blocks[index]
		index++
		for err == nil && len(records) > 0 {
			var record storepb.ChangeRecord
			if record, records, err = storepb.NextChangeRecord(records); err == nil && block.after < record.Timestamp && record.Timestamp <= block.through {
				err = record.VisitChanges(func(change storepb.Change) {
					if record.Timestamp > p.Exports[encoding.GetIndexID(change.Key)].GetManifest().GetTimestamp() {
						visit(change)
					}
				})
			}
		}
		if err := cmp.Or(context.Cause(ctx), err); err != nil {
			return addLastTime(err, block.previousTime)
		}
	}
	return nil
}

// HasChangesAfter reports whether the log up to file has a change of a row or of the catalog after timestamp, or a gap that may hide one.
func (a *Archive) HasChangesAfter(ctx context.Context, file *LogFile, timestamp uint64) (hasChanges bool, err error) {
	for err == nil && file.Interval.Through > timestamp {
		catalog := &feed.Catalog{}
		plan := a.newEmptyPlan(timestamp, catalog)
		plan.addLog(file, commitclock.Sample{Timestamp: file.Interval.Through})
		hasChanges = plan.Catalog != catalog || file.Interval.After > timestamp && file.Progress.ChainStart == file.Progress.LogNumber
		err = plan.VisitChanges(ctx, func(storepb.Change) { hasChanges = true })
		if err != nil || hasChanges || file.Interval.After <= timestamp {
			break
		}
		file, err = a.ReadLog(ctx, file.Progress.LogNumber-1)
	}
	return hasChanges, err
}

func (p *Plan) readBlock(ctx context.Context, index int) (records []byte, err error) {
	file := &LogFile{Block: &Block{}}
	switch block := p.blocks[index]; {
	case block.content != nil:
		file.Block = block.content
	case block.partName == "":
		file, err = p.archive.ReadLog(ctx, block.logNumber)
	default:
		err = p.archive.readFile(ctx, block.partName, file.Block)
	}
	if err != nil {
		return nil, err
	}
	return s2.Decode(nil, file.Block.GetRecords())
}

// addLastTime completes an error about a damaged file, and returns any other as it is.
func addLastTime(err error, lastTime int64) error {
	return extendDamageError(err, "the last restorable time before it is "+FormatTime(lastTime), "")
}

func extendDamageError(err error, consequence, hint string) error {
	if !IsDamage(err) {
		return err
	}
	damage := sqlerror.Convert(err)
	return sqlerror.New(damage.Code, damage.Message+"; "+consequence).WithHint(hint)
}

// ExplainExportError adds the last restorable time to an error about a damaged file of one of the exports.
func (p *Plan) ExplainExportError(ctx context.Context, err error) error {
	if !IsDamage(err) {
		return err
	}
	for _, export := range p.Exports {
		if export.Directory != "" && export != p.base.Export && strings.Contains(err.Error(), export.Directory) {
			return addLastTime(err, p.publicationTimes[export])
		}
	}
	bases, _, listError := p.archive.ListBases(ctx)
	ranges, rangeError := p.archive.listRanges(ctx, slices.DeleteFunc(bases, func(base *Base) bool { return base.Number >= p.base.Number }), func(error) {})
	if listError != nil || rangeError != nil {
		return err
	}
	if len(ranges) == 0 {
		return extendDamageError(err, "there is no restorable time before it", "")
	}
	return extendDamageError(err, "the last restorable time before it is "+FormatTime(min(ranges[len(ranges)-1].End, p.base.Time-1)),
		fmt.Sprintf("Without the file %s, a restore starts from the previous base backup.", p.archive.GetLocation(getBaseName(p.base.Number))))
}
