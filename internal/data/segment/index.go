package segment

import (
	"bytes"
	"sort"
	"unsafe"

	"ordex.invalid/ordex.git/internal/base/prefetch"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// Index is the resident part of a file. It is immutable and performs no I/O. In its methods, an empty
// end of a span means no upper bound.
type Index struct {
	pageCount  int
	separators separatorIndex
	// unitOffsets has the first unit of each page and of the footer. It is nil if every page has one unit.
	unitOffsets []uint32
	salt        uint64
	footerCRC   uint32
	models      []*textModel
	properties  Properties
	// sections starts with an empty section.
	sections []section
}

// Estimate is the amount of data in a span.
type Estimate struct {
	// Size is the size of the pages.
	Size       int64
	EntryCount int64
	// LogicalBytes is the total length of the keys and values.
	LogicalBytes int64
}

// Add returns the sum of e and other.
func (e Estimate) Add(other Estimate) Estimate {
	return Estimate{e.Size + other.Size, e.EntryCount + other.EntryCount, e.LogicalBytes + other.LogicalBytes}
}

// Properties describes the file. The caller must not modify the keys.
func (x *Index) Properties() Properties { return x.properties }

// EstimateWidestValue returns a size that some value reaches, and that none exceeds by more than about half a MiB.
// A section ends with the entry that fills its batch.
func (x *Index) EstimateWidestValue() (valueBytes int) {
	for index := 1; index < len(x.sections); index++ {
		valueBytes = max(valueBytes, int(x.sections[index].logicalBytes-x.sections[index-1].logicalBytes)-batchSize-encoding.MaxKeyBytes)
	}
	return valueBytes
}

// PageCount returns 0 for a file without entries.
func (x *Index) PageCount() int { return x.pageCount }

// PageOffset returns the file offset of page, or of the footer if page is PageCount.
func (x *Index) PageOffset(page int) int64 {
	if x.unitOffsets == nil {
		return int64(page) * UnitSize
	}
	return int64(x.unitOffsets[page]) * UnitSize
}

// PageSize returns a multiple of UnitSize.
func (x *Index) PageSize(page int) int { return int(x.PageOffset(page+1) - x.PageOffset(page)) }

// VerifyPage checks that data is the contents of page.
func (x *Index) VerifyPage(page int, data []byte) error {
	return verifyCRC(data, x.salt, x.PageOffset(page))
}

// MayContain reports whether key is within the bounds of the file's keys.
func (x *Index) MayContain(key []byte) bool {
	return x.pageCount > 0 && bytes.Compare(key, x.properties.FirstKey) >= 0 && bytes.Compare(key, x.properties.LastKey) <= 0
}

// FindPage returns the only page that can contain key. The file must have a page.
func (x *Index) FindPage(key []byte) int { return x.separators.countBelow(key, true) }

// LocateKey is FindPage for a key that MayContain accepts.
func (x *Index) LocateKey(key []byte) (page int, found bool) {
	page = x.FindPage(key)
	return page, page > 0 && page < x.pageCount-1 || x.MayContain(key)
}

// Prefetch loads what a search for key is likely to read into the CPU's cache.
func (x *Index) Prefetch(key []byte) {
	s := &x.separators
	if guess, found := s.guessPosition(loadHead(key[min(len(s.prefix), len(key)):])); found {
		prefetch.Slice(s.heads[max(guess-searchRadius, 0):min(guess+searchRadius+1, len(s.heads))])
	}
}

// PrefetchModels loads what Page.Load reads of x into the CPU's cache.
func (x *Index) PrefetchModels() { prefetch.Slice(x.models) }

// PrefetchModelHeaders follows PrefetchModels, and loads what PrefetchModelTables reads.
func (x *Index) PrefetchModelHeaders() {
	for _, model := range x.getPrefetchedModels() {
		prefetch.Value(model)
	}
}

// PrefetchModelTables loads what decoding a row's text reads.
func (x *Index) PrefetchModelTables() {
	const maxDictionaryBytes, maxDictionaryCount = 64, 16
	for _, model := range x.getPrefetchedModels() {
		if dictionary := &model.dictionary; model.symbols == nil {
			prefetch.Slice(dictionary.data[:min(len(dictionary.data), maxDictionaryBytes)])
			prefetch.Slice(dictionary.ends[:min(len(dictionary.ends), maxDictionaryCount)])
		} else {
			prefetch.Value(model.symbols)
		}
	}
}

// getPrefetchedModels returns none if a row is unlikely to use most of them.
func (x *Index) getPrefetchedModels() []*textModel {
	const maxModelCount = 4
	if len(x.models) > maxModelCount {
		return nil
	}
	return x.models
}

// FindPages returns the pages [first, limit) that can contain keys of [start, end).
func (x *Index) FindPages(start, end []byte) (first, limit int) {
	limit = x.countPagesBeforeEnd(end)
	if bytes.Compare(start, x.properties.LastKey) > 0 || len(end) > 0 && bytes.Compare(start, end) >= 0 {
		return limit, limit
	}
	return min(x.FindPage(start), limit), limit
}

// countPagesBefore returns the number of pages whose lower bound is less than key.
func (x *Index) countPagesBefore(key []byte) int {
	if x.pageCount == 0 || bytes.Compare(key, x.properties.FirstKey) <= 0 {
		return 0
	}
	return 1 + x.separators.countBelow(key, false)
}

func (x *Index) countPagesBeforeEnd(end []byte) int {
	if len(end) == 0 {
		return x.pageCount
	}
	return x.countPagesBefore(end)
}

// EstimateSpan returns the contents of the pages whose lower bound is in [start, end). The estimates of
// adjacent spans therefore add up, and are exact for the whole file and for each whole index in it.
func (x *Index) EstimateSpan(start, end []byte) Estimate {
	limit := x.countPagesBeforeEnd(end)
	low, high := x.estimatePagesBefore(min(x.countPagesBefore(start), limit)), x.estimatePagesBefore(limit)
	return Estimate{high.Size - low.Size, high.EntryCount - low.EntryCount, high.LogicalBytes - low.LogicalBytes}
}

// estimatePagesBefore interpolates within the section of page.
func (x *Index) estimatePagesBefore(page int) Estimate {
	if page == 0 {
		return Estimate{}
	}
	index := sort.Search(len(x.sections), func(index int) bool { return x.sections[index].pageCount >= page })
	low, high := x.sections[index-1], x.sections[index]
	part, whole := int64(page-low.pageCount), int64(high.pageCount-low.pageCount)
	return Estimate{
		Size:         x.PageOffset(page),
		EntryCount:   low.entryCount + (high.entryCount-low.entryCount)*part/whole,
		LogicalBytes: low.logicalBytes + (high.logicalBytes-low.logicalBytes)*part/whole,
	}
}

// FindSplitKey returns the page boundary strictly inside (start, end) that has about fraction of the
// span's size before it, or nil if there is none. The result is a prefix of a key, and may end inside a column.
func (x *Index) FindSplitKey(start, end []byte, fraction float64) []byte {
	first, limit := x.FindPages(start, end)
	if limit-first < 2 {
		return nil
	}
	offset := x.PageOffset(first) + int64(fraction*float64(x.PageOffset(limit)-x.PageOffset(first)))
	skipped := sort.Search(limit-first-2, func(index int) bool { return x.PageOffset(first+1+index) >= offset })
	return x.separators.getSeparator(first + skipped)
}

// MemorySize returns the bytes that x uses, including the models that it may share with other files.
func (x *Index) MemorySize() int {
	size := int(unsafe.Sizeof(*x)) + x.separators.getMemorySize() + 4*len(x.unitOffsets) +
		len(x.sections)*int(unsafe.Sizeof(section{})) + len(x.properties.FirstKey) + len(x.properties.LastKey)
	for _, model := range x.models {
		size += model.getMemorySize()
	}
	return size
}
