package isolation

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRunCannotReadAMountOfAnUnrelatedExecutor(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay}
	f, other := newFixture(t, testcluster.Start(t, config)), testcluster.Start(t, config)
	other.Create("secrets", "")
	secret := filepath.Join(other.Mount(other.Executors[0], "secrets", client.MountOptions{Owner: &client.Owner{UID: 54321, GID: 54321}}).Path, "secret")
	require.NoError(t, os.WriteFile(secret, nil, 0o644))
	f.runScript(`snapws create $WS; snapws run $WS --owner 54321:54321 --no-isolation -- test -e ` + secret + `
		snapws run $WS --owner 54321:54321 -- test ! -e ` + secret)
}
