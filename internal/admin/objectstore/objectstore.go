// Package objectstore keeps named, immutable objects in a directory or an S3-compatible store.
package objectstore

import (
	"context"
	"strings"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"

	"github.com/quillfern/snapws/internal/apierror"
)

// Store holds objects whose names have the form "kind/name".
type Store interface {
	// Put stores the whole object durably, or nothing.
	Put(ctx context.Context, name string, data []byte) error
	// Get fails with not_found for a missing object.
	Get(ctx context.Context, name string) ([]byte, error)
	// List returns the sizes of the objects of one kind, by name. An unfinished Put of "kind/name" may appear as "kind/.name" and digits.
	List(ctx context.Context, kind string) (map[string]int64, error)
	// Delete succeeds for a missing object.
	Delete(ctx context.Context, name string) error
}

// Open returns the store at location: a directory, or s3://BUCKET/PREFIX.
func Open(location string) (Store, error) { return OpenForOwner(location, -1) }

// OpenForOwner is Open, except that the objects that root writes to a directory belong to the user ownerID.
func OpenForOwner(location string, ownerID int) (Store, error) {
	if rest, ok := strings.CutPrefix(location, "s3://"); ok {
		return openBucket(rest, awshttp.NewBuildableClient())
	}
	if location == "" || strings.Contains(location, "://") {
		return nil, apierror.New(apierror.InvalidArgument, "location %q is neither a directory nor s3://BUCKET/PREFIX", location)
	}
	return openDirectory(location, ownerID), nil
}
