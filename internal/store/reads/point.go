package reads

import (
	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/layout"
)

func (e *executor) readPoint() error {
	key := e.item.Start
	e.overlay.Reset(&e.item)
	if e.view.GetIntents().MayHavePrefix(encoding.HashPrefix(key)) {
		if err := e.collectIntents(); err != nil {
			return err
		}
	}
	extent := e.findExtent(key)
	usesDelta := e.overlay.Code == readwire.Complete && len(e.overlay.Writes) == 0 && extent.Delta.MayContain(key)
	if err := e.confirmView(usesDelta); err != nil {
		return err
	}
	switch {
	case e.overlay.Code != readwire.Complete:
		e.request.appendCode(e.overlay.Code)
		return nil
	case len(e.overlay.Writes) > 0:
		return e.appendPoint(e.overlay.Writes[0].Value, e.overlay.Writes[0].Kind.HasValue())
	case usesDelta:
		version := e.delta.GetVersion(e.view.GetDeltaSpace(), key, e.request.header.Timestamp)
		if e.delta.Err() != nil {
			return errUnreadable
		}
		if version.Value != nil {
			entry := layout.DecodeVersion(version)
			return e.appendPoint(entry.Value, entry.IsLive)
		}
	}
	value, exists, err := e.getSettledValue(extent.File)
	if err != nil {
		return err
	}
	return e.appendPoint(value, exists)
}

func (e *executor) findExtent(key []byte) *layout.Extent {
	list := e.view.GetList()
	if e.prepared[0].list == list {
		return e.prepared[0].extent
	}
	if run := e.request.pages.findPlannedRun(key); run != nil && run.point.list == list {
		return run.point.extent
	}
	return list.Find(key)
}

func (e *executor) findPage(file *files.File, key []byte) (number int, found bool) {
	if run := e.request.pages.findPlannedRun(key); run != nil && run.file == file {
		return run.first, true
	}
	return file.Index.LocateKey(key)
}

// getSettledValue looks the current key up in file, which may be nil.
func (e *executor) getSettledValue(file *files.File) (value []byte, exists bool, err error) {
	switch {
	case file == nil:
		return nil, false, nil
	case file.Err() != nil:
		return nil, false, errUnreadable
	}
	c := &e.cached
	if !e.lookUpRecord(file) {
		return e.decodePoint(file)
	}
	e.statistics.rowCacheHitCount++
	_, packedValue := record(c.record).split()
	c.value = file.Index.AppendUnpackedValue(c.value[:0], packedValue)
	return c.value, len(c.record) > 0, nil
}

func (e *executor) getSelectedFields() segment.FieldMask {
	return ^segment.FieldMask(e.evaluator.GetSkippedFields())
}

// decodePoint reads the current key from its page, and offers it to the row cache.
func (e *executor) decodePoint(file *files.File) (value []byte, exists bool, err error) {
	key, c := e.item.Start, &e.cached
	number, found := e.findPage(file, key)
	if !found {
		return nil, false, nil
	}
	page, err := e.pages.loadPage(file, number)
	if err != nil {
		return nil, false, err
	}
	row, exists := page.SeekKey(key)
	if exists {
		c.value = page.AppendValue(c.value[:0], row, e.getSelectedFields())
	}
	if err := page.Err(); err != nil {
		file.ReportDamage(err)
		return nil, false, errUnreadable
	}
	// The new record of a wide row keeps the fields of the old one, or two projections would keep replacing each other.
	cachedFields, _ := record(c.record).split()
	e.offerRecord(file, func(buffer []byte) ([]byte, bool) {
		if !exists {
			return buffer, true
		}
		return appendPointRecord(buffer, file.Index, page, row, cachedFields|e.getSelectedFields())
	})
	return c.value, exists, nil
}

func (e *executor) appendPoint(value []byte, exists bool) error {
	r := e.request
	if !exists {
		value = nil
	}
	if err := e.chargeEntry(value); err != nil {
		return err
	}
	if !exists {
		r.appendCode(readwire.Absent)
		return nil
	}
	value, isMatch, err := e.evaluator.Apply(e.item.Start, value)
	switch {
	case err != nil && isInterruption(err):
		return err
	case err != nil:
		r.appendFailure(err)
	case !isMatch:
		r.appendCode(readwire.Filtered)
	case r.budget.reserveBytes(len(value)):
		r.reply = readwire.AppendComplete(r.reply, value)
	default:
		r.reply = readwire.AppendResult(r.reply, &readwire.Result{Code: readwire.Resume, NeededBytes: len(value)})
	}
	return nil
}
