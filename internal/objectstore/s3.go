package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"github.com/quillfern/snapws/internal/apierror"
)

const (
	defaultRegion = "us-east-1"
	// globalHost is Amazon's endpoint without a region. The client derives the bucket's endpoint instead.
	globalHost      = "s3.amazonaws.com"
	maxAttemptCount = 6
	responseTimeout = time.Minute
)

// S3 answers these with status 400, like a malformed request. A transfer error can succeed when it is repeated.
var (
	credentialCodes = []string{"ExpiredToken", "InvalidToken"}
	transferCodes   = []string{"RequestTimeout", "IncompleteBody", "BadDigest"}
)

type bucket struct {
	client       *s3.Client
	name, prefix string

	regionMutex sync.Mutex
	region      string // empty until it is known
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
	name, prefix, _ := strings.Cut(location, "/")
	if name == "" {
		return nil, apierror.New(apierror.InvalidArgument, "location %q has no bucket name", "s3://"+location)
	}
	options := s3.Options{
		Region: defaultRegion, RetryMaxAttempts: maxAttemptCount,
		HTTPClient: awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) { transport.ResponseHeaderTimeout = responseTimeout }),
		// Many compatible stores reject the checksum trailers. Put sends Content-MD5.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	}
	if endpoint.Host != globalHost {
		options.BaseEndpoint, options.UsePathStyle = new(endpoint.Scheme+"://"+endpoint.Host), needsPathStyle(endpoint.Hostname())
	}
	keys := aws.Credentials{AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN")}
	if keys.HasKeys() {
		options.Credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return keys, nil })
	}
	return &bucket{client: s3.New(options), name: name, prefix: strings.Trim(prefix, "/"), region: os.Getenv("AWS_REGION")}, nil
}

// needsPathStyle is false for the services that prefer or require the bucket in the host name. Others rarely have the DNS records for it.
func needsPathStyle(host string) bool {
	return !strings.HasSuffix(host, ".amazonaws.com") && !strings.HasSuffix(host, ".aliyuncs.com")
}

// selectRegion returns the option that signs a request for the bucket's region. Without AWS_REGION it asks the service,
// which names the region in a refusal too. If no answer arrives, the request uses defaultRegion and the next one asks again.
func (b *bucket) selectRegion(ctx context.Context) func(*s3.Options) {
	b.regionMutex.Lock()
	defer b.regionMutex.Unlock()
	if b.region == "" {
		head, err := b.client.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: &b.name})
		if err == nil {
			b.region = cmp.Or(aws.ToString(head.BucketRegion), defaultRegion)
		} else if refusal, ok := errors.AsType[*awshttp.ResponseError](err); ok && refusal.HTTPStatusCode() != 0 {
			b.region = cmp.Or(refusal.Response.Header.Get("X-Amz-Bucket-Region"), defaultRegion)
		}
	}
	region := cmp.Or(b.region, defaultRegion)
	return func(options *s3.Options) { options.Region = region }
}

func (b *bucket) getKey(name string) *string { return new(path.Join(b.prefix, name)) }

func (b *bucket) convertError(name string, err error) error {
	if err == nil {
		return nil
	}
	status, code := 0, ""
	if response, ok := errors.AsType[*awshttp.ResponseError](err); ok {
		status = response.HTTPStatusCode()
	}
	if refusal, ok := errors.AsType[smithy.APIError](err); ok {
		code = refusal.ErrorCode()
	}
	described := fmt.Errorf("s3://%s: %w", path.Join(b.name, b.prefix, name), err)
	switch {
	case status == http.StatusNotFound:
		return apierror.New(apierror.NotFound, "%w", described)
	case status == http.StatusUnauthorized, status == http.StatusForbidden, slices.Contains(credentialCodes, code):
		return apierror.New(apierror.PermissionDenied, "%w", described)
	case status == http.StatusInsufficientStorage:
		return apierror.New(apierror.NoSpace, "%w", described)
	case status == http.StatusMovedPermanently, status == http.StatusNotImplemented, status == http.StatusBadRequest && !slices.Contains(transferCodes, code):
		return apierror.New(apierror.InvalidArgument, "%w", described)
	}
	return apierror.New(apierror.Unavailable, "%w", described)
}

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	digest := md5.Sum(data)
	_, err := b.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &b.name, Key: b.getKey(name), Body: bytes.NewReader(data), ContentMD5: new(base64.StdEncoding.EncodeToString(digest[:])),
	}, b.selectRegion(ctx))
	return b.convertError(name, err)
}

func (b *bucket) Get(ctx context.Context, name string) ([]byte, error) {
	object, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.getKey(name)}, b.selectRegion(ctx))
	if err != nil {
		return nil, b.convertError(name, err)
	}
	defer object.Body.Close()
	data, err := io.ReadAll(object.Body)
	return data, b.convertError(name, err)
}

func (b *bucket) List(ctx context.Context, kind string) ([]string, error) {
	var names []string
	pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: new(*b.getKey(kind) + "/"), Delimiter: new("/")})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx, b.selectRegion(ctx))
		if err != nil {
			return nil, b.convertError(kind, err)
		}
		// The paginator ends silently at such a page, and a partial listing would hide objects.
		if aws.ToBool(page.IsTruncated) && !pages.HasMorePages() {
			return nil, b.convertError(kind, errors.New("the listing is truncated and has no continuation token"))
		}
		for _, object := range page.Contents {
			// The listing includes the empty objects with which other tools mark a directory.
			if key := aws.ToString(object.Key); !strings.HasSuffix(key, "/") {
				names = append(names, kind+"/"+path.Base(key))
			}
		}
	}
	slices.Sort(names)
	return names, nil
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: b.getKey(name)}, b.selectRegion(ctx))
	return b.convertError(name, err)
}
