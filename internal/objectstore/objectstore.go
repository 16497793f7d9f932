// Package objectstore keeps named, immutable objects in a directory or an S3-compatible store.
package objectstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/durable"
)

// Store holds objects whose names have the form "kind/name".
type Store interface {
	// Put stores the whole object durably, or nothing.
	Put(ctx context.Context, name string, data []byte) error
	// Get fails with not_found for a missing object.
	Get(ctx context.Context, name string) ([]byte, error)
	// List returns the sorted names of the objects of one kind.
	List(ctx context.Context, kind string) ([]string, error)
	Delete(ctx context.Context, name string) error
}

// Open returns the store at location: a directory, or s3://BUCKET/PREFIX.
func Open(location string) (Store, error) {
	if rest, ok := strings.CutPrefix(location, "s3://"); ok {
		return openBucket(rest)
	}
	if location == "" || strings.Contains(location, "://") {
		return nil, apierror.New(apierror.InvalidArgument, "location %q is neither a directory nor s3://BUCKET/PREFIX", location)
	}
	return directory(filepath.Clean(location)), nil
}

type directory string

func (d directory) getPath(name string) string { return filepath.Join(string(d), name) }

func (d directory) Put(_ context.Context, name string, data []byte) error {
	path := d.getPath(name)
	if err := durable.MakeDirectories(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, data, 0o600)
}

func (d directory) Get(_ context.Context, name string) ([]byte, error) {
	data, err := os.ReadFile(d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, apierror.New(apierror.NotFound, "%w", err)
	}
	return data, err
}

func (d directory) List(_ context.Context, kind string) ([]string, error) {
	entries, err := os.ReadDir(d.getPath(kind))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() && !strings.HasPrefix(entry.Name(), ".") { // A leading dot marks an unfinished Put.
			names = append(names, kind+"/"+entry.Name())
		}
	}
	return names, err
}

func (d directory) Delete(_ context.Context, name string) error {
	path := d.getPath(name)
	return errors.Join(os.Remove(path), durable.SyncDirectory(filepath.Dir(path)))
}
