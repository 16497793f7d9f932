package objectstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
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
	require.Equal(t, []string{"backups/first"}, names)
}

func TestEndpointWithAPathIsRefused(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL", "http://127.0.0.1/gateway")
	_, err := Open("s3://bucket")
	require.True(t, apierror.HasCode(err, apierror.InvalidArgument), err)
}
