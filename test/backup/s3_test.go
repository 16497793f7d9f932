package backup_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/admin/objectstore"
	"github.com/quillfern/snapws/internal/dev/devcluster"
	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/testcommand"
)

// startS3Server runs SeaweedFS on loopback, points the AWS environment variables at it, and returns a bucket's location.
func startS3Server(t *testing.T) string {
	binary, err := exec.LookPath("weed")
	if err != nil {
		require.Empty(t, os.Getenv("CI"), "CI must install SeaweedFS")
		t.Skip("SeaweedFS (weed) is not installed")
	}
	directory := t.TempDir()
	identities := filepath.Join(directory, "s3.json")
	require.NoError(t, os.WriteFile(identities, []byte(`{"identities": [{"name": "test", "actions": ["Admin"],
		"credentials": [{"accessKey": "access", "secretKey": "secret"}]}]}`), 0o600))
	arguments := []string{"server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=512", "-s3", "-s3.config=" + identities, "-s3.port.iceberg=0"}
	portFlags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	// The server binds its ports over several seconds, in which the kernel could assign an ephemeral one again.
	ports, err := devcluster.AllocatePorts(directory, len(portFlags))
	require.NoError(t, err)
	for index, name := range portFlags {
		arguments = append(arguments, fmt.Sprintf("-%s=%d", name, ports[index]))
	}
	server := exec.CommandContext(t.Context(), binary, arguments...)
	server.Dir, server.SysProcAttr = directory, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, testcommand.LogErrors(t, server).Start())
	t.Cleanup(func() { _ = server.Wait() })

	address := fmt.Sprint("127.0.0.1:", ports[0])
	t.Setenv("AWS_ENDPOINT_URL", "http://"+address)
	t.Setenv("AWS_ACCESS_KEY_ID", "access")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	admin, err := minio.New(address, &minio.Options{Creds: credentials.NewEnvAWS(), MaxRetries: 1})
	require.NoError(t, err)
	store, err := objectstore.Open("s3://backups")
	require.NoError(t, err)
	testcluster.WaitUntil(t, "the S3 server", func() bool {
		_ = admin.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{})
		return store.Put(t.Context(), "probe/ready", []byte("x")) == nil
	})
	return "s3://backups"
}
