package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"regexp"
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

var manifestNamePattern = regexp.MustCompile(`^(\d{6,9})-(\d{8}T\d{6}Z)-[0-9a-f]{4}$`)

// parseNumber returns 0 for a name that WriteManifest has not chosen.
func parseNumber(name string) (number int) {
	if match := manifestNamePattern.FindStringSubmatch(name); match != nil {
		number, _ = strconv.Atoi(match[1]) // The pattern bounds it.
	}
	return number
}

const timeLayout = "20060102T150405Z"

// ParseTime returns the time in the name of a backup, or the zero time.
func ParseTime(name string) (snapshotTime time.Time) {
	if match := manifestNamePattern.FindStringSubmatch(name); match != nil {
		snapshotTime, _ = time.Parse(timeLayout, match[2])
	}
	return snapshotTime
}

func findLastNumber(names []string) (number int) {
	for _, name := range names {
		number = max(number, parseNumber(name))
	}
	return number
}

// ListBackups returns the names of the complete backups.
func (a *Archive) ListBackups(ctx context.Context) ([]string, error) {
	names, err := a.files.List(ctx, manifestDirectory)
	// An interrupted write to a directory leaves a hidden file.
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, ".") }), a.convertError(err, manifestDirectory)
}

// GetNextNumber returns the number of a backup that takes its snapshot now. Numbers ascend with the snapshots even if
// clocks do not, or if another cluster takes over the location. Overlapping backups can have the same number.
func (a *Archive) GetNextNumber(ctx context.Context) (int, error) {
	names, err := a.ListBackups(ctx)
	return findLastNumber(names) + 1, err
}

// WriteManifest completes a backup, and returns its name. number is what GetNextNumber gave before and after the snapshot.
func (a *Archive) WriteManifest(ctx context.Context, manifest *bulkpb.Manifest, number int, snapshotTime time.Time) (name string, err error) {
	body, err := proto.Marshal(manifest)
	if err != nil {
		return "", err
	}
	checksum := sha256.Sum256(body)
	name = fmt.Sprintf("%06d-%s-%x", number, snapshotTime.UTC().Format(timeLayout), checksum[:2])
	return name, a.convertError(a.files.Write(ctx, manifestDirectory+"/"+name, slices.Concat(checksum[:], body)), manifestDirectory+"/"+name)
}

// ReadManifest returns the backup with a name, or that with the latest snapshot if name is empty.
func (a *Archive) ReadManifest(ctx context.Context, name string) (manifest *bulkpb.Manifest, actualName string, err error) {
	names, err := a.ListBackups(ctx)
	switch {
	case err != nil:
		return nil, "", err
	case len(names) == 0:
		return nil, "", sqlerror.Newf(pgerrcode.UndefinedFile, "%s has no complete backup", a.address)
	case slices.Contains(names, name):
		manifest, err = a.decodeManifest(ctx, name)
		return manifest, name, err
	}
	lastNumber := findLastNumber(names)
	names = slices.DeleteFunc(names, func(name string) bool { return parseNumber(name) != lastNumber })
	if name != "" {
		return nil, "", sqlerror.Newf(pgerrcode.UndefinedFile, "%s has no backup %q; its latest is %s", a.address, name, names[len(names)-1])
	}
	for _, name := range names {
		candidate, err := a.decodeManifest(ctx, name)
		if err != nil {
			return nil, "", err
		}
		if candidate.Timestamp >= manifest.GetTimestamp() {
			manifest, actualName = candidate, name
		}
	}
	return manifest, actualName, nil
}

func (a *Archive) decodeManifest(ctx context.Context, name string) (*bulkpb.Manifest, error) {
	path := manifestDirectory + "/" + name
	content, err := objectstore.Read(ctx, a.files, path, nil)
	if err != nil {
		return nil, a.convertError(err, path)
	}
	bodyStart := min(len(content), sha256.Size)
	if err := a.checkContent(path, bytes.NewReader(content[bodyStart:]), content[:bodyStart]); err != nil {
		return nil, err
	}
	manifest := &bulkpb.Manifest{}
	return manifest, proto.Unmarshal(content[bodyStart:], manifest)
}
