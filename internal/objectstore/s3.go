package objectstore

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/quillfern/snapws/internal/apierror"
)

// S3 answers these with status 400, like a malformed request. A transfer error can succeed when it is repeated.
var (
	credentialCodes = []string{"ExpiredToken", "InvalidToken"}
	transferCodes   = []string{"RequestTimeout", "IncompleteBody", "BadDigest"}
)

type bucket struct {
	client       *minio.Client
	name, prefix string
}

// openBucket takes the endpoint, the region and the keys from the usual AWS environment variables only.
func openBucket(location string) (Store, error) {
	endpoint, err := url.Parse(os.Getenv("AWS_ENDPOINT_URL"))
	if err != nil || endpoint.Host == "" || endpoint.Scheme != "https" && endpoint.Scheme != "http" {
		return nil, apierror.New(apierror.InvalidArgument, "set AWS_ENDPOINT_URL to the http or https URL of the S3 service")
	}
	if strings.Trim(endpoint.Path, "/") != "" {
		return nil, apierror.New(apierror.InvalidArgument, "AWS_ENDPOINT_URL has the path %q; give only the host there, and the bucket and prefix in the location", endpoint.Path)
	}
	client, err := minio.New(endpoint.Host, &minio.Options{Creds: credentials.NewEnvAWS(), Secure: endpoint.Scheme == "https", Region: os.Getenv("AWS_REGION")})
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%w", err)
	}
	name, prefix, _ := strings.Cut(location, "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "bucket %q: %w", name, err)
	}
	return bucket{client, name, strings.Trim(prefix, "/")}, nil
}

func (b bucket) convertError(name string, err error) error {
	if err == nil {
		return nil
	}
	described := fmt.Errorf("s3://%s: %w", path.Join(b.name, b.prefix, name), err)
	switch response := minio.ToErrorResponse(err); {
	case response.StatusCode == http.StatusNotFound:
		return apierror.New(apierror.NotFound, "%w", described)
	case response.StatusCode == http.StatusUnauthorized, response.StatusCode == http.StatusForbidden, slices.Contains(credentialCodes, response.Code):
		return apierror.New(apierror.PermissionDenied, "%w", described)
	case response.StatusCode == http.StatusInsufficientStorage:
		return apierror.New(apierror.NoSpace, "%w", described)
	case response.StatusCode == http.StatusMovedPermanently, response.StatusCode == http.StatusNotImplemented,
		response.StatusCode == http.StatusBadRequest && !slices.Contains(transferCodes, response.Code):
		return apierror.New(apierror.InvalidArgument, "%w", described)
	}
	return apierror.New(apierror.Unavailable, "%w", described)
}

func (b bucket) Put(ctx context.Context, name string, data []byte) error {
	_, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, name), bytes.NewReader(data), int64(len(data)), minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true})
	return b.convertError(name, err)
}

func (b bucket) Get(ctx context.Context, name string) ([]byte, error) {
	object, err := b.client.GetObject(ctx, b.name, path.Join(b.prefix, name), minio.GetObjectOptions{})
	if err != nil {
		return nil, b.convertError(name, err)
	}
	defer object.Close()
	data, err := io.ReadAll(object)
	return data, b.convertError(name, err)
}

func (b bucket) List(ctx context.Context, kind string) ([]string, error) {
	var names []string
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: path.Join(b.prefix, kind) + "/"}) {
		if object.Err != nil {
			return nil, b.convertError(kind, object.Err)
		}
		// The listing includes common prefixes, and the empty objects with which other tools mark a directory.
		if !strings.HasSuffix(object.Key, "/") {
			names = append(names, kind+"/"+path.Base(object.Key))
		}
	}
	slices.Sort(names)
	return names, ctx.Err() // The iterator ends silently when ctx does.
}

func (b bucket) Delete(ctx context.Context, name string) error {
	return b.convertError(name, b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, name), minio.RemoveObjectOptions{}))
}
