package spill

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgerrcode"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ordex.invalid/ordex.git/internal/base/bytepool"
	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const (
	// A page is pageDataBytes and their checksum. It is small because a probe of a Table reads only a few records.
	pageBytes     = 512
	pageDataBytes = pageBytes - crc32.Size
	// An extent is the unit in which a file is allocated.
	pagesPerExtent = 256
	extentBytes    = pagesPerExtent * pageBytes
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)

	allocatedBytes = promauto.NewGauge(prometheus.GaugeOpts{Name: "ordex_gateway_temp_file_bytes", Help: "Size of the temporary files of running queries."})
	writtenBytes   = promauto.NewCounter(prometheus.CounterOpts{Name: "ordex_gateway_temp_written_bytes_total", Help: "Bytes written to temporary files."})
)

// Directory holds the temporary files of a gateway, which together have at most LimitBytes.
type Directory struct {
	Path       string
	LimitBytes int64
	usedBytes  atomic.Int64
}

// GetUsedBytes returns the size of all open files.
func (d *Directory) GetUsedBytes() int64 { return d.usedBytes.Load() }

// CheckWritable returns the error that the creation of a file gives.
func (d *Directory) CheckWritable() error {
	file, err := d.createFile()
	if err != nil {
		return err
	}
	return file.Close()
}

// createFile returns a file with mode 0600 that is unlinked before it has any data.
func (d *Directory) createFile() (*os.File, error) {
	file, err := os.CreateTemp(d.Path, "ordex-query-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// checkFreeSpace leaves twice the reserve of a store free, since one may share the disk.
func (d *Directory) checkFreeSpace(byteCount uint64) error {
	disk, err := vfs.Default.GetDiskUsage(d.Path)
	if err != nil {
		return convertFileError(err)
	}
	if usage := (diskspace.Usage{CapacityBytes: disk.TotalBytes, AvailableBytes: disk.AvailBytes}); !usage.CanFit(usage.GetReserveBytes() + byteCount) {
		return newDiskFullError()
	}
	return nil
}

func (d *Directory) reserveExtent() error {
	if err := d.checkFreeSpace(extentBytes); err != nil {
		return err
	}
	if d.usedBytes.Add(extentBytes) > d.LimitBytes {
		d.usedBytes.Add(-extentBytes)
		return sqlerror.Newf(pgerrcode.DiskFull, "the temporary files of all queries exceed the gateway's --temp-size (%d bytes)", d.LimitBytes).
			WithHint("Retry when fewer large queries run, or raise --temp-size.")
	}
	allocatedBytes.Add(extentBytes)
	return nil
}

func newDiskFullError() error {
	return sqlerror.New(pgerrcode.DiskFull, "could not write to a temporary file: the disk of the gateway's --temp-dir is full").
		WithHint("Free space on that disk, or set --temp-dir to a directory on a larger one.")
}

func convertFileError(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return newDiskFullError()
	}
	return sqlerror.Newf(pgerrcode.IOError, "could not access a temporary file: %v", err).WithHint("Check the gateway's --temp-dir.")
}

// File is the temporary file of one query. It is reusable after Close.
type File struct {
	Directory *Directory
	// LimitBytes is temp_file_limit. A negative value is no limit.
	LimitBytes int64

	// openSorters lists the sorters that hold memory.
	openSorters []*Sorter

	mutex       sync.Mutex
	handle      *os.File
	extentCount int32
	freeExtents []int32
}

// GetSizeBytes returns the size of the file, which never shrinks before Close.
func (f *File) GetSizeBytes() int64 { return int64(f.extentCount) * extentBytes }

// CanGrow reports whether the file can now take byteCount more bytes, and leave half of the directory's limit to other queries.
func (f *File) CanGrow(byteCount int64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	d := f.Directory
	return (f.LimitBytes < 0 || f.GetSizeBytes()+byteCount <= f.LimitBytes) && d.GetUsedBytes()+byteCount <= d.LimitBytes/2 &&
		d.checkFreeSpace(uint64(byteCount)) == nil && (f.handle != nil || d.CheckWritable() == nil)
}

// EvictSorters frees the memory of the sorters that are still taking records.
func (f *File) EvictSorters() error {
	for _, s := range f.openSorters {
		if err := s.evict(); err != nil {
			return err
		}
	}
	return nil
}

// Close deletes the file. No structure may use it afterwards, and each Sorter must have been closed.
func (f *File) Close() {
	if f.handle == nil {
		return
	}
	_ = f.handle.Close() // Its data is not needed.
	f.Directory.usedBytes.Add(-f.GetSizeBytes())
	allocatedBytes.Sub(float64(f.GetSizeBytes()))
	f.handle, f.extentCount, f.freeExtents = nil, 0, nil
}

func (f *File) allocateExtent() (extent int32, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if last := len(f.freeExtents) - 1; last >= 0 {
		extent, f.freeExtents = f.freeExtents[last], f.freeExtents[:last]
		return extent, nil
	}
	if f.LimitBytes >= 0 && f.GetSizeBytes()+extentBytes > f.LimitBytes {
		return 0, sqlerror.Newf(pgerrcode.ConfigurationLimitExceeded, `temporary file size exceeds "temp_file_limit" (%dkB)`, f.LimitBytes>>10).
			WithHint("Raise temp_file_limit, or add an index that gives the requested order or grouping.")
	}
	if f.handle == nil {
		if f.handle, err = f.Directory.createFile(); err != nil {
			return 0, convertFileError(err)
		}
	}
	if err := f.Directory.reserveExtent(); err != nil {
		return 0, err
	}
	f.extentCount++
	return f.extentCount - 1, nil
}

func (f *File) releaseExtents(extents []int32) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.freeExtents = append(f.freeExtents, extents...)
}

// computeChecksum covers the page number, so that a page at another offset is invalid too.
func computeChecksum(pageNumber int, page []byte) uint32 {
	return crc32.Update(uint32(pageNumber), checksumTable, page[:pageDataBytes])
}

// writePages writes data, which fits one extent, from firstPage on. It pads the last page with zeros.
func (f *File) writePages(firstPage int, data []byte) error {
	byteCount := countPages(len(data)) * pageBytes
	buffer := bytepool.Acquire(byteCount)
	defer buffer.Release()
	for index := range byteCount / pageBytes {
		page := buffer.Data[index*pageBytes : (index+1)*pageBytes]
		clear(page[copy(page[:pageDataBytes], data[index*pageDataBytes:]):])
		binary.LittleEndian.PutUint32(page[pageDataBytes:], computeChecksum(firstPage+index, page))
	}
	writtenBytes.Add(float64(byteCount))
	if _, err := f.handle.WriteAt(buffer.Data[:byteCount], int64(firstPage)*pageBytes); err != nil {
		return convertFileError(err)
	}
	return nil
}

// appendPages appends the data of pageCount pages to buffer, which has the capacity for the whole pages.
func (f *File) appendPages(buffer []byte, firstPage, pageCount int) ([]byte, error) {
	pages := buffer[len(buffer):][:pageCount*pageBytes]
	if _, err := f.handle.ReadAt(pages, int64(firstPage)*pageBytes); err != nil {
		return nil, convertFileError(err)
	}
	for index := range pageCount {
		page := pages[index*pageBytes:]
		if binary.LittleEndian.Uint32(page[pageDataBytes:]) != computeChecksum(firstPage+index, page) {
			return nil, sqlerror.Newf(pgerrcode.DataCorrupted, "page %d of a temporary file has an invalid checksum", firstPage+index).
				WithHint("Check the disk of the gateway's --temp-dir.")
		}
		buffer = append(buffer, page[:pageDataBytes]...)
	}
	return buffer, nil
}

func countPages(dataBytes int) int { return (dataBytes + pageDataBytes - 1) / pageDataBytes }
