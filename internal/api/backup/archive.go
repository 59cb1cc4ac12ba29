// Package backup defines the files at a backup location:
//
//	ordex-backup            the marker, with the format version
//	files/XX/CHECKSUM.seg   segment files, named by their SHA-256
//	manifests/NAME          one for each backup: a SHA-256, and a bulkpb.Manifest
//
// No file is ever changed. A backup writes the segment files that are missing and then its manifest, so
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
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/base/objectstore"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const (
	markerName        = "ordex-backup"
	markerContent     = "Ordex backup location, format 1\n"
	manifestDirectory = "manifests"
)

// Archive is a backup location.
type Archive struct {
	// Pause is called between the chunks of a checksum, so that higher-priority work can run.
	Pause func()

	address string
	files   objectstore.Location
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
	a := &Archive{func() {}, address, files}
	marker, err := objectstore.Read(ctx, files, markerName, nil)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, sqlerror.Newf(pgerrcode.UndefinedFile, "%s is not a backup location: it has no file %s", address, markerName).
			WithHint("The gateway and every store must see a directory at the same path as the command does.")
	case err == nil && string(marker) != markerContent:
		return nil, sqlerror.Newf(pgerrcode.FeatureNotSupported, "%s/%s does not have backup format 1", address, markerName)
	}
	return a, a.convertError(err, markerName)
}

func (a *Archive) convertError(err error, name string) error {
	switch {
	case err == nil || errors.Is(err, context.Canceled):
		return err
	case errors.Is(err, fs.ErrNotExist):
		return sqlerror.Newf(pgerrcode.UndefinedFile, "the backup file %s/%s is missing", a.address, name)
	}
	return sqlerror.Newf(pgerrcode.IOError, "cannot access the backup file %s/%s: %v", a.address, name, err)
}

func (a *Archive) checkContent(name string, content, checksum []byte) error {
	const chunkBytes = 256 << 10
	digest := sha256.New()
	for chunk := range slices.Chunk(content, chunkBytes) {
		a.Pause()
		digest.Write(chunk)
	}
	if !bytes.Equal(digest.Sum(nil), checksum) {
		return sqlerror.Newf(pgerrcode.DataCorrupted, "the backup file %s/%s is damaged: its checksum does not match", a.address, name)
	}
	return nil
}

func getSegmentName(checksum []byte) string {
	return fmt.Sprintf("files/%x/%x.seg", checksum[:1], checksum)
}

// HasSegment reports whether the archive has a file, at its full size.
func (a *Archive) HasSegment(ctx context.Context, checksum []byte, expectedBytes int64) (bool, error) {
	file, sizeBytes, err := a.files.Open(ctx, getSegmentName(checksum))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, a.convertError(err, getSegmentName(checksum))
	}
	return sizeBytes == expectedBytes, file.Close()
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
	return content, a.checkContent(name, content, checksum)
}

// ListBackups returns the names of the complete backups, oldest first.
func (a *Archive) ListBackups(ctx context.Context) ([]string, error) {
	names, err := a.files.List(ctx, manifestDirectory)
	// An interrupted write to a directory leaves a hidden file.
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, ".") }), a.convertError(err, manifestDirectory)
}

// WriteManifest completes a backup, and returns its name. Names ascend by a number, since clocks need not.
func (a *Archive) WriteManifest(ctx context.Context, manifest *bulkpb.Manifest, snapshotTime time.Time) (name string, err error) {
	names, err := a.ListBackups(ctx)
	if err != nil {
		return "", err
	}
	lastNumber := 0
	for _, existing := range names {
		prefix, _, _ := strings.Cut(existing, "-")
		number, _ := strconv.Atoi(prefix) // A foreign file counts as 0.
		lastNumber = max(lastNumber, number)
	}
	body, err := proto.Marshal(manifest)
	if err != nil {
		return "", err
	}
	checksum := sha256.Sum256(body)
	name = fmt.Sprintf("%06d-%s-%x", lastNumber+1, snapshotTime.UTC().Format("20060102T150405Z"), checksum[:2])
	return name, a.convertError(a.files.Write(ctx, manifestDirectory+"/"+name, slices.Concat(checksum[:], body)), manifestDirectory+"/"+name)
}

// ReadManifest returns the backup with a name, or the latest if name is empty.
func (a *Archive) ReadManifest(ctx context.Context, name string) (manifest *bulkpb.Manifest, actualName string, err error) {
	names, err := a.ListBackups(ctx)
	switch {
	case err != nil:
		return nil, "", err
	case len(names) == 0:
		return nil, "", sqlerror.Newf(pgerrcode.UndefinedFile, "%s has no complete backup", a.address)
	case name == "":
		name = names[len(names)-1]
	case !slices.Contains(names, name):
		return nil, "", sqlerror.Newf(pgerrcode.UndefinedFile, "%s has no backup %q; its latest is %s", a.address, name, names[len(names)-1])
	}
	path := manifestDirectory + "/" + name
	content, err := objectstore.Read(ctx, a.files, path, nil)
	if err != nil {
		return nil, "", a.convertError(err, path)
	}
	bodyStart := min(len(content), sha256.Size)
	if err := a.checkContent(path, content[bodyStart:], content[:bodyStart]); err != nil {
		return nil, "", err
	}
	manifest = &bulkpb.Manifest{}
	return manifest, name, proto.Unmarshal(content[bodyStart:], manifest)
}
