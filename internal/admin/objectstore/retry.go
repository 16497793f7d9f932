package objectstore

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/retry"
)

// An operation that makes no progress ends within overloadTimeout + stallTimeout, which is under two minutes.
const (
	// A request has stalled once it has moved less than minProgressBytes in stallTimeout.
	stallTimeout     = 24 * time.Second
	minProgressBytes = 16 << 10
	// overloadTimeout is how long throttling and server errors are retried. Other failures get maxAttemptCount attempts.
	overloadTimeout = 95 * time.Second
	maxAttemptCount = 6
	maxRetryDelay   = 2 * time.Second
)

var errStalled = errors.New("the request made no progress for " + stallTimeout.String())

// retryRequest repeats attempt, whose errors come from convertError, while it fails as unavailable.
func retryRequest(ctx context.Context, attempt func() error) error {
	policy := retry.Policy{InitialDelay: 50 * time.Millisecond, MaxDelay: maxRetryDelay, Timeout: overloadTimeout}
	failureCount := 0
	return policy.RunAttempts(ctx, func() error {
		err := attempt()
		if !isOverload(err) {
			failureCount++
		}
		if err != nil && (failureCount == maxAttemptCount || !apierror.HasCode(err, apierror.Unavailable)) {
			err = retry.MarkPermanent(err)
		}
		return err
	})
}

func isOverload(err error) bool {
	response, ok := errors.AsType[*awshttp.ResponseError](err)
	return ok && (response.HTTPStatusCode() == http.StatusTooManyRequests || response.HTTPStatusCode() >= http.StatusInternalServerError)
}

// stallDetector cancels a request that stalls in any phase. It runs after the request is signed.
type stallDetector struct{ next aws.HTTPClient }

func (d stallDetector) Do(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	timer := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	stop := func() {
		timer.Stop()
		cancel(nil)
	}
	request = request.Clone(ctx)
	// Proxies rewrite this header, so it stays out of the signature. Without it, net/http would decompress objects.
	request.Header.Set("Accept-Encoding", "identity")
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = &progressReader{ReadCloser: request.Body, timer: timer, onClose: func() {}}
	}
	response, err := d.next.Do(request)
	if err != nil {
		stop()
		return nil, err
	}
	response.Body = &progressReader{ReadCloser: response.Body, timer: timer, onClose: stop}
	return response, nil
}

// progressReader restarts timer after each minProgressBytes.
type progressReader struct {
	io.ReadCloser
	timer     *time.Timer
	onClose   func()
	byteCount int
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	if r.byteCount += count; r.byteCount >= minProgressBytes {
		r.byteCount = 0
		r.timer.Reset(stallTimeout)
	}
	return count, err
}

func (r *progressReader) Close() error {
	defer r.onClose()
	return r.ReadCloser.Close()
}
