package objectstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
)

func TestListSkipsDirectoryMarkersAndPrefixes(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `<ListBucketResult>
			<Contents><Key>prefix/backups/</Key></Contents><Contents><Key>prefix/backups/first</Key></Contents>
			<CommonPrefixes><Prefix>prefix/backups/nested/</Prefix></CommonPrefixes>
		</ListBucketResult>`)
	}))
	defer server.Close()
	t.Setenv("AWS_ENDPOINT_URL", server.URL)
	t.Setenv("AWS_REGION", "test")
	store, err := Open("s3://bucket/prefix")
	require.NoError(t, err)
	names, err := store.List(t.Context(), "backups")
	require.NoError(t, err)
	require.Equal(t, map[string]int64{"backups/first": 0}, names)
}

func TestEndpointWithAPathIsRefused(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL", "http://127.0.0.1/gateway")
	_, err := Open("s3://bucket")
	require.True(t, apierror.HasCode(err, apierror.InvalidArgument), err)
}

func TestOnlyTransientFailuresAreRetryable(t *testing.T) {
	for code, test := range map[string]struct {
		status   int
		expected apierror.Code
	}{
		"NoSuchBucket":                 {http.StatusNotFound, apierror.NotFound},
		"RequestTimeTooSkewed":         {http.StatusForbidden, apierror.PermissionDenied},
		"InvalidToken":                 {http.StatusBadRequest, apierror.PermissionDenied},
		"AuthorizationHeaderMalformed": {http.StatusBadRequest, apierror.InvalidArgument},
		"PermanentRedirect":            {http.StatusMovedPermanently, apierror.InvalidArgument},
		"XMinioStorageFull":            {http.StatusInsufficientStorage, apierror.NoSpace},
		"EntityTooLarge":               {http.StatusRequestEntityTooLarge, apierror.InvalidArgument},
		"MethodNotAllowed":             {http.StatusMethodNotAllowed, apierror.InvalidArgument},
		"BadDigest":                    {http.StatusBadRequest, apierror.Unavailable},
		"OperationAborted":             {http.StatusConflict, apierror.Unavailable},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(test.status)
			fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
		}))
		t.Cleanup(server.Close)
		t.Setenv("AWS_ENDPOINT_URL", server.URL)
		t.Setenv("AWS_REGION", "test")
		store, err := Open("s3://bucket")
		require.NoError(t, err)
		require.Equal(t, test.expected, apierror.From(store.Put(t.Context(), "packs/first", nil)).Code, code)
	}
	_, err := Open("s3:///prefix")
	require.True(t, apierror.HasCode(err, apierror.InvalidArgument), err)
}

func TestRegionIsLearnedOnce(t *testing.T) {
	var requests []string
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requests = append(requests, request.Method+" "+request.URL.Path)
		if !strings.Contains(request.Header.Get("Authorization"), "/eu-test-1/s3/") {
			writer.Header().Set("X-Amz-Bucket-Region", "eu-test-1")
			writer.WriteHeader(http.StatusBadRequest)
		}
	}))
	defer server.Close()
	for name, value := range map[string]string{"ENDPOINT_URL": server.URL, "REGION": "", "ACCESS_KEY_ID": "access", "SECRET_ACCESS_KEY": "secret"} {
		t.Setenv("AWS_"+name, value)
	}
	store, err := Open("s3://bucket/prefix")
	require.NoError(t, err)
	require.NoError(t, store.Put(t.Context(), "packs/first", []byte("data")))
	require.NoError(t, store.Delete(t.Context(), "packs/first"))
	require.Equal(t, []string{"HEAD /bucket", "PUT /bucket/prefix/packs/first", "DELETE /bucket/prefix/packs/first"}, requests)
}

func TestListFollowsPagesAndRefusesAPartialListing(t *testing.T) {
	token := "<NextContinuationToken>next</NextContinuationToken>"
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.FormValue("continuation-token") == "" {
			fmt.Fprintf(writer, "<ListBucketResult><IsTruncated>true</IsTruncated>%s<Contents><Key>packs/a</Key></Contents></ListBucketResult>", token)
		} else {
			fmt.Fprint(writer, "<ListBucketResult><Contents><Key>packs/b</Key><Size>7</Size></Contents></ListBucketResult>")
		}
	}))
	defer server.Close()
	t.Setenv("AWS_ENDPOINT_URL", server.URL)
	t.Setenv("AWS_REGION", "test")
	store, err := Open("s3://bucket")
	require.NoError(t, err)
	names, err := store.List(t.Context(), "packs")
	require.NoError(t, err)
	require.Equal(t, map[string]int64{"packs/a": 0, "packs/b": 7}, names)
	token = ""
	_, err = store.List(t.Context(), "packs")
	require.ErrorContains(t, err, "truncated")
}
