package objectstore

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
)

// TestMain hides the user's own AWS settings.
func TestMain(m *testing.M) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			os.Unsetenv(name)
		}
	}
	os.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	os.Exit(m.Run())
}

// mockClient answers requests without a socket, so that a test can run in virtual time.
type mockClient func(*http.Request) (status int, body io.Reader)

func (c mockClient) Do(request *http.Request) (*http.Response, error) {
	status, body := c(request)
	if status == 0 {
		return nil, context.Cause(request.Context())
	}
	return &http.Response{StatusCode: status, Header: http.Header{}, ContentLength: -1, Body: io.NopCloser(body), Request: request}, nil
}

// slowReader returns count pieces of size bytes, one each interval.
type slowReader struct {
	ctx         context.Context
	interval    time.Duration
	size, count int
}

func (r *slowReader) Read(buffer []byte) (int, error) {
	if r.count--; r.count < 0 {
		return 0, io.EOF
	}
	select {
	case <-r.ctx.Done():
		return 0, context.Cause(r.ctx)
	case <-time.After(r.interval):
		return copy(buffer, strings.Repeat(" ", r.size)), nil
	}
}

// runOperations calls check with each operation of a new store, in virtual time.
func runOperations(t *testing.T, newClient func() mockClient, check func(t *testing.T, operation func(context.Context) error)) {
	t.Setenv("AWS_ENDPOINT_URL", "http://127.0.0.1")
	for name, operation := range map[string]func(context.Context, Store) error{
		"put":    func(ctx context.Context, store Store) error { return store.Put(ctx, "packs/a", []byte("data")) },
		"get":    func(ctx context.Context, store Store) (err error) { _, err = store.Get(ctx, "packs/a"); return err },
		"list":   func(ctx context.Context, store Store) (err error) { _, err = store.List(ctx, "packs"); return err },
		"delete": func(ctx context.Context, store Store) error { return store.Delete(ctx, "packs/a") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, err := openBucket("bucket", newClient())
				require.NoError(t, err)
				check(t, func(ctx context.Context) error { return operation(ctx, store) })
			})
		})
	}
}

func TestStalledRequestsEndWithinTwoMinutes(t *testing.T) {
	sendSlowly := func(interval time.Duration) mockClient {
		return func(request *http.Request) (int, io.Reader) {
			if request.Method == http.MethodHead {
				return http.StatusOK, http.NoBody
			}
			status := map[bool]int{true: http.StatusOK, false: http.StatusConflict}[request.Method == http.MethodGet]
			return status, &slowReader{ctx: request.Context(), interval: interval, size: 1, count: 1 << 20}
		}
	}
	for name, client := range map[string]mockClient{
		"headers": func(request *http.Request) (int, io.Reader) {
			<-request.Context().Done()
			return 0, nil
		},
		"body": sendSlowly(time.Hour), "slow body": sendSlowly(time.Second),
		"throttling": func(*http.Request) (int, io.Reader) { return http.StatusServiceUnavailable, http.NoBody },
	} {
		t.Run(name, func(t *testing.T) {
			runOperations(t, func() mockClient { return client }, func(t *testing.T, operation func(context.Context) error) {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
				defer cancel()
				err := operation(ctx)
				require.True(t, apierror.HasCode(err, apierror.Unavailable), err)
				require.NoError(t, ctx.Err())
			})
		})
	}
}

func TestRequestsSurviveNinetySecondsOfThrottling(t *testing.T) {
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusTooManyRequests} {
		runOperations(t, func() mockClient {
			endTime := time.Now().Add(90 * time.Second)
			return func(*http.Request) (int, io.Reader) {
				if time.Now().Before(endTime) {
					return status, strings.NewReader("<Error><Code>SlowDown</Code></Error>")
				}
				return http.StatusOK, strings.NewReader("<ListBucketResult></ListBucketResult>")
			}
		}, func(t *testing.T, operation func(context.Context) error) { require.NoError(t, operation(t.Context())) })
	}
}

func TestSlowDownloadFinishes(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL", "http://127.0.0.1")
	t.Setenv("AWS_REGION", "test")
	synctest.Test(t, func(t *testing.T) {
		store, err := openBucket("bucket", mockClient(func(request *http.Request) (int, io.Reader) {
			return http.StatusOK, &slowReader{ctx: request.Context(), interval: 20 * time.Millisecond, size: 64, count: 10_000}
		}))
		require.NoError(t, err)
		_, err = store.Get(t.Context(), "packs/a")
		require.NoError(t, err)
	})
}

func TestSignatureUsesTheSharedCredentialsAndOmitsAcceptEncoding(t *testing.T) {
	var header http.Header
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { header = request.Header }))
	defer server.Close()
	home := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(home, ".aws"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(home, ".aws", "credentials"), []byte("# keys\n[default]\naws_access_key_id = first\naws_secret_access_key = s\n"+
		"[backup]\r\nAWS_ACCESS_KEY_ID=second\r\naws_secret_access_key=s\r\naws_session_token=a#b== ; comment\r\n"), 0o600))
	for name, value := range map[string]string{"HOME": home, "AWS_SHARED_CREDENTIALS_FILE": "", "AWS_ENDPOINT_URL": server.URL, "AWS_REGION": "test"} {
		t.Setenv(name, value)
	}
	checkKeys := func(accessKey, token string) {
		store, err := Open("s3://bucket")
		require.NoError(t, err)
		_, err = store.Get(t.Context(), "packs/a")
		require.NoError(t, err)
		require.Contains(t, header.Get("Authorization"), fmt.Sprintf("Credential=%s/", accessKey))
		require.NotContains(t, header.Get("Authorization"), "accept-encoding")
		require.Equal(t, []string{"identity", token}, []string{header.Get("Accept-Encoding"), header.Get("X-Amz-Security-Token")})
	}
	checkKeys("first", "")
	t.Setenv("AWS_PROFILE", "backup")
	checkKeys("second", "a#b==")
	t.Setenv("AWS_PROFILE", "absent")
	_, err := Open("s3://bucket")
	require.ErrorContains(t, err, `profile "absent"`)
	t.Setenv("AWS_ACCESS_KEY_ID", "third")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "s")
	checkKeys("third", "")
}
