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

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"

	"github.com/quillfern/snapws/internal/apierror"
)

const (
	defaultRegion = "us-east-1"
	// globalHost is Amazon's endpoint without a region. The client derives the bucket's endpoint instead.
	globalHost = "s3.amazonaws.com"
)

// S3 answers these with status 400, like a malformed request. A transfer error can succeed when it is repeated.
var (
	credentialCodes = []string{"ExpiredToken", "InvalidToken"}
	transferCodes   = []string{"RequestTimeout", "IncompleteBody", "BadDigest"}
)

// transientStatuses are the statuses below 500 that a repeated request may not get.
var transientStatuses = []int{http.StatusTemporaryRedirect, http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests}

type bucket struct {
	client       *s3.Client
	name, prefix string

	regionMutex sync.Mutex
	region      string // empty until it is known
}

// openBucket takes the endpoint and the region from the usual AWS environment variables.
func openBucket(location string, httpClient aws.HTTPClient) (Store, error) {
	endpoint, err := url.Parse(os.Getenv("AWS_ENDPOINT_URL"))
	if err != nil || endpoint.Host == "" || endpoint.Scheme != "https" && endpoint.Scheme != "http" {
		return nil, apierror.New(apierror.InvalidArgument, "set AWS_ENDPOINT_URL to the http or https URL of the S3 service")
	}
	if strings.Trim(endpoint.Path, "/") != "" {
		return nil, apierror.New(apierror.InvalidArgument,
			"AWS_ENDPOINT_URL has the path %q; give only the host there, and the bucket and prefix in the location", endpoint.Path)
	}
	name, prefix, _ := strings.Cut(location, "/")
	if name == "" {
		return nil, apierror.New(apierror.InvalidArgument, "location %q has no bucket name", "s3://"+location)
	}
	options := s3.Options{
		Region: defaultRegion, Retryer: aws.NopRetryer{}, HTTPClient: stallDetector{httpClient},
		APIOptions: []func(*middleware.Stack) error{removeAcceptEncoding},
		// Many compatible stores reject the checksum trailers. Put sends Content-MD5.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	}
	if endpoint.Host != globalHost {
		options.BaseEndpoint, options.UsePathStyle = new(endpoint.Scheme+"://"+endpoint.Host), needsPathStyle(endpoint.Hostname())
	}
	keys, err := loadCredentials()
	if err != nil {
		return nil, err
	}
	if keys.HasKeys() {
		options.Credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return keys, nil })
	}
	region := cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
	return &bucket{client: s3.New(options), name: name, prefix: strings.Trim(prefix, "/"), region: region}, nil
}

// removeAcceptEncoding keeps the SDK from setting that header before it signs. stallDetector sets it afterwards.
func removeAcceptEncoding(stack *middleware.Stack) error {
	_, err := stack.Finalize.Remove("DisableAcceptEncodingGzip")
	return err
}

// needsPathStyle is false for the services that prefer or require the bucket in the host name. Others rarely have the DNS records for it.
func needsPathStyle(host string) bool {
	return !strings.HasSuffix(host, ".amazonaws.com") && !strings.HasSuffix(host, ".aliyuncs.com")
}

// findRegion returns the bucket's region. Without AWS_REGION it asks the service, which names the region in a refusal too.
func (b *bucket) findRegion(ctx context.Context) (string, error) {
	b.regionMutex.Lock()
	defer b.regionMutex.Unlock()
	if b.region != "" {
		return b.region, nil
	}
	head, err := b.client.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: &b.name})
	switch refusal, ok := errors.AsType[*awshttp.ResponseError](err); {
	case err == nil:
		b.region = cmp.Or(aws.ToString(head.BucketRegion), defaultRegion)
	case ok && refusal.HTTPStatusCode() != 0 && (!isOverload(err) || refusal.HTTPStatusCode() == http.StatusNotImplemented):
		b.region = cmp.Or(refusal.Response.Header.Get("X-Amz-Bucket-Region"), defaultRegion)
	default:
		return "", err
	}
	return b.region, nil
}

// sendRequest calls send, with the option that signs for the bucket's region, until it succeeds or retryRequest gives up.
func (b *bucket) sendRequest(ctx context.Context, name string, send func(withRegion func(*s3.Options)) error) error {
	return retryRequest(ctx, func() error {
		region, err := b.findRegion(ctx)
		if err == nil {
			err = send(func(options *s3.Options) { options.Region = region })
		}
		return b.convertError(name, err)
	})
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
	case slices.Contains(transferCodes, code), slices.Contains(transientStatuses, status):
	case status >= http.StatusMultipleChoices && status < http.StatusInternalServerError, status == http.StatusNotImplemented:
		return apierror.New(apierror.InvalidArgument, "%w", described)
	}
	return apierror.New(apierror.Unavailable, "%w", described)
}

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	digest := md5.Sum(data)
	return b.sendRequest(ctx, name, func(withRegion func(*s3.Options)) error {
		_, err := b.client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &b.name, Key: b.getKey(name), Body: bytes.NewReader(data), ContentMD5: new(base64.StdEncoding.EncodeToString(digest[:])),
		}, withRegion)
		return err
	})
}

func (b *bucket) Get(ctx context.Context, name string) (data []byte, err error) {
	err = b.sendRequest(ctx, name, func(withRegion func(*s3.Options)) error {
		object, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.getKey(name)}, withRegion)
		if err != nil {
			return err
		}
		defer object.Body.Close()
		data, err = io.ReadAll(object.Body)
		return err
	})
	return data, err
}

func (b *bucket) List(ctx context.Context, kind string) (map[string]int64, error) {
	sizes := map[string]int64{}
	pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: new(*b.getKey(kind) + "/"), Delimiter: new("/")})
	for pages.HasMorePages() {
		var page *s3.ListObjectsV2Output
		if err := b.sendRequest(ctx, kind, func(withRegion func(*s3.Options)) (err error) {
			page, err = pages.NextPage(ctx, withRegion)
			return err
		}); err != nil {
			return nil, err
		}
		// The paginator ends silently at such a page, and a partial listing would hide objects.
		if aws.ToBool(page.IsTruncated) && !pages.HasMorePages() {
			return nil, b.convertError(kind, errors.New("the listing is truncated and has no continuation token"))
		}
		for _, object := range page.Contents {
			// The listing includes the empty objects with which other tools mark a directory.
			if key := aws.ToString(object.Key); !strings.HasSuffix(key, "/") {
				sizes[kind+"/"+path.Base(key)] = aws.ToInt64(object.Size)
			}
		}
	}
	return sizes, nil
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	err := b.sendRequest(ctx, name, func(withRegion func(*s3.Options)) error {
		_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: b.getKey(name)}, withRegion)
		return err
	})
	if apierror.HasCode(err, apierror.NotFound) {
		return nil
	}
	return err
}
