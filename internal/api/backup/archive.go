// Package backup defines the files at a backup location:
//
//	ordex-backup            the marker, with the format version
//	files/XX/CHECKSUM.seg   segment files, named by their SHA-256
//	manifests/NAME          one for each backup: a SHA-256, and a bulkpb.Manifest
//	continuous/             the files of package continuous
//
// No intact file is ever changed. A backup writes the segment files that are missing or damaged and then its manifest, so
// it is incremental without depending on an earlier backup, and one that is interrupted is never seen.
//
// Only the command-line tool creates the marker, and servers write only where it exists. So an SQL client
// cannot make them write elsewhere, and a directory that the servers do not share is noticed.
package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"regexp"
	"sync"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/objectstore"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const (
	markerName        = "ordex-backup"
	markerContent     = "Ordex backup location, format 1\n"
	manifestDirectory = "manifests"
)

var markerPattern = regexp.MustCompile(`^Ordex backup location, format \d+\n`)

// Archive is a backup location.
type Archive struct {
	// Pause is called between the chunks of a checksum, so that higher-priority work can run.
	Pause func()

	address string
	files   objectstore.Location
	// intactNames has the segment files that VerifySegments has read.
	intactNames sync.Map
}

// Initialize makes address a backup location, unless it is one.
func Initialize(ctx context.Context, address string) error {
	files, err := objectstore.OpenLocation(address)
	if err == nil {
		_, err = objectstore.Read(ctx, files, markerName, nil)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return files.Write(ctx, markerName, []byte(markerContent))
	}
	return err
}

// Open returns the archive at an absolute path or an s3:// URL.
func Open(ctx context.Context, address string) (*Archive, error) {
	files, err := objectstore.OpenLocation(address)
	if err == nil && !objectstore.IsURL(address) && !filepath.IsAbs(address) {
		err = fmt.Errorf("the backup location %q is not an absolute path", address)
	}
	if err != nil {
		return nil, sqlerror.New(pgerrcode.InvalidParameterValue, err.Error())
	}
	a := &Archive{Pause: func() {}, address: address, files: files}
	marker, err := objectstore.Read(ctx, files, markerName, nil)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, sqlerror.Newf(pgerrcode.UndefinedFile, "%s is not a backup location: it has no file %s", address, markerName).
			WithHint("The gateway and every store must see a directory at the same path as the command does.")
	case err == nil && !markerPattern.Match(marker):
		return nil, NewDamageError(address + "/" + markerName)
	case err == nil && string(marker) != markerContent:
		return nil, sqlerror.Newf(pgerrcode.FeatureNotSupported, "%s/%s does not have backup format 1", address, markerName)
	}
	return a, a.convertError(err, markerName)
}

// CheckExclusiveCreation fails unless the location refuses to create a file that exists, which keeps two writers of a log apart.
func (a *Archive) CheckExclusiveCreation(ctx context.Context) error {
	switch err := a.files.Create(ctx, markerName, []byte(markerContent)); {
	case errors.Is(err, fs.ErrExist):
		return nil
	case err != nil:
		return a.convertError(err, markerName)
	}
	return sqlerror.Newf(pgerrcode.FeatureNotSupported, "the server of %s ignores the header If-None-Match, which a continuous backup needs", a.address)
}

func (a *Archive) convertError(err error, name string) error {
	return ConvertFileError(err, a.address+"/"+name)
}

// NewDamageError reports a wrong checksum of the file at address.
func NewDamageError(address string) error {
	return sqlerror.Newf(pgerrcode.DataCorrupted, "the backup file %s is damaged: its checksum does not match", address)
}

// ConvertFileError returns the SQL error for a failed access to the file at address.
func ConvertFileError(err error, address string) error {
	switch {
	case err == nil || errors.Is(err, context.Canceled):
		return err
	case errors.Is(err, fs.ErrNotExist):
		return sqlerror.Newf(pgerrcode.UndefinedFile, "the backup file %s is missing", address)
	}
	return sqlerror.Newf(pgerrcode.IOError, "cannot access the backup file %s: %v", address, err)
}

func (a *Archive) checkContent(name string, content io.Reader, checksum []byte) error {
	const chunkBytes = 256 << 10
	digest, buffer := sha256.New(), make([]byte, chunkBytes)
	for byteCount := int64(chunkBytes); byteCount == chunkBytes; {
		a.Pause()
		var err error
		if byteCount, err = io.CopyBuffer(digest, io.LimitReader(content, chunkBytes), buffer); err != nil {
			return a.convertError(err, name)
		}
	}
	if !bytes.Equal(digest.Sum(nil), checksum) {
		return NewDamageError(a.address + "/" + name)
	}
	return nil
}

func getSegmentName(checksum []byte) string {
	return fmt.Sprintf("files/%x/%x.seg", checksum[:1], checksum)
}

// HasSegment reports whether the archive has a file, intact and durably.
func (a *Archive) HasSegment(ctx context.Context, checksum []byte, expectedBytes int64) (bool, error) {
	file, sizeBytes, err := a.files.Open(ctx, getSegmentName(checksum))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, a.convertError(err, getSegmentName(checksum))
	}
	defer file.Close()
	// Writing the file again also repairs one that cannot be read.
	isIntact := sizeBytes == expectedBytes && a.checkContent(getSegmentName(checksum), file, checksum) == nil
	if !isIntact {
		return false, ctx.Err()
	}
	return true, a.convertError(a.files.Sync(getSegmentName(checksum)), getSegmentName(checksum))
}

// WriteSegment stores content, whose checksum the caller has verified.
func (a *Archive) WriteSegment(ctx context.Context, checksum, content []byte) error {
	return a.convertError(a.files.Write(ctx, getSegmentName(checksum), content), getSegmentName(checksum))
}

// ReadSegment returns the verified content of a file, in the memory of buffer if it fits.
func (a *Archive) ReadSegment(ctx context.Context, checksum, buffer []byte) ([]byte, error) {
	name := getSegmentName(checksum)
	content, err := objectstore.Read(ctx, a.files, name, buffer)
	if err != nil {
		return nil, a.convertError(err, name)
	}
	return content, a.checkContent(name, bytes.NewReader(content), checksum)
}
