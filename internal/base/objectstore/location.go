// Package objectstore reads and writes whole files in a directory or under an s3:// URL.
//
// S3 is configured like the AWS tools, by each process's own environment: AWS_ENDPOINT_URL, AWS_REGION, and
// AWS_ACCESS_KEY_ID with AWS_SECRET_ACCESS_KEY or the shared credentials file. So no location holds a secret.
package objectstore

import (
	"context"
	"io"
	"slices"
	"strings"
)

// Location holds files whose names are relative paths. Errors about a missing file match fs.ErrNotExist.
type Location interface {
	// Open returns a file and its size.
	Open(ctx context.Context, name string) (file io.ReadSeekCloser, sizeBytes int64, err error)
	// OpenToRead is Open for a file that is read at once, and that may be replaced at any time.
	OpenToRead(ctx context.Context, name string) (file io.ReadSeekCloser, sizeBytes int64, err error)
	// Write creates or replaces a file, atomically and durably.
	Write(ctx context.Context, name string, content []byte) error
	// Create is Write, but fails with fs.ErrExist if the file exists, even if a lost attempt of this call has created it.
	Create(ctx context.Context, name string, content []byte) error
	// RemoveAll deletes a file, or a directory with its content, if it exists.
	RemoveAll(ctx context.Context, name string) error
	// Sync makes the name of an existing file durable, which an interrupted Write may not have done.
	Sync(name string) error
	// List returns the names of the files and directories in a directory, without that directory, in ascending order.
	List(ctx context.Context, directory string) ([]string, error)
}

// IsURL reports whether address is not a path.
func IsURL(address string) bool { return strings.Contains(address, "://") }

// OpenLocation returns the location at a path or an s3://BUCKET/PREFIX URL.
func OpenLocation(address string) (Location, error) {
	if IsURL(address) {
		return openBucket(address)
	}
	return directory(address), nil
}

// OpenFile opens the file at a path or an s3://BUCKET/KEY URL, whose key is used exactly as written.
func OpenFile(ctx context.Context, address string) (file io.ReadSeekCloser, sizeBytes int64, err error) {
	if !IsURL(address) {
		return openLocalFile(address)
	}
	location, err := openBucket(address)
	if err != nil {
		return nil, 0, err
	}
	return location.openKey(ctx, location.prefix)
}

// Read returns the content of a file, in the memory of buffer if it fits.
func Read(ctx context.Context, location Location, name string, buffer []byte) ([]byte, error) {
	file, sizeBytes, err := location.OpenToRead(ctx, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := slices.Grow(buffer[:0], int(sizeBytes))[:sizeBytes]
	_, err = io.ReadFull(file, content)
	return content, err
}
