package fleet_test

import (
	"context"
	"encoding/json"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

// externalFleet is a cluster whose executors another issuer has certified, with a backup from before the revocation of the second.
type externalFleet struct {
	*testcluster.Cluster
	issuer
	location, backupName string
}

// startCertifiedFleet takes "" for this build, and makes no backup and no revocation.
func startCertifiedFleet(t *testing.T, cellCount int, binary string) *externalFleet {
	requireTool(t, "openssl")
	cluster := testcluster.Init(t, testcluster.Config{Binary: binary, CellCount: cellCount, StorageCount: 1, ExecutorCount: 2, Backend: testcluster.Copy})
	f := &externalFleet{Cluster: cluster, issuer: issuer{t, cluster.NewDirectory()}, location: cluster.NewDirectory()}
	f.createCertificate("root", "/CN=platform", "", "basicConstraints=critical,CA:true")
	trustPath := f.getPath("bundle.pem")
	concatenateFiles(t, trustPath, identity.GetTrustFile(f.Storage[0].IdentityDirectory), f.getPath("root.crt"))
	for _, node := range append(f.Storage[:cellCount:cellCount], f.Executors...) {
		concatenateFiles(t, identity.GetTrustFile(node.IdentityDirectory), trustPath)
	}
	for _, executor := range f.Executors {
		f.renewCertificate(executor)
	}
	f.StartAll()
	return f
}

func startExternalFleet(t *testing.T, cellCount int) *externalFleet {
	t.Parallel()
	f := startCertifiedFleet(t, cellCount, "")
	f.Create("notes", "")
	output := testcluster.RunTool(t, f.Binary, "backup", "create", f.location, "--json", "--identity-dir", f.Storage[0].IdentityDirectory)
	var summary struct{ Name string }
	require.NoError(t, json.Unmarshal([]byte(output), &summary))
	f.backupName = summary.Name
	testcluster.RunTool(t, f.Binary, "cluster", "revoke", f.Executors[1].Name, "--identity-dir", f.Storage[0].IdentityDirectory)
	return f
}

func (f *externalFleet) renewCertificate(executor *testcluster.Node) {
	subject := "/O=" + loadAuthority(f.t, f.Cluster).ClusterID() + "/OU=executor/L=a/CN=" + executor.Name
	f.createCertificate("node", subject, "root", "subjectAltName=DNS:executor.snapws.invalid", "extendedKeyUsage=clientAuth,serverAuth")
	concatenateFiles(f.t, filepath.Join(executor.IdentityDirectory, "node.pem"), f.getPath("node.crt"), f.getPath("node.key"))
}

func (f *externalFleet) restoreFirstCell() {
	previous := f.ListCell(0)[0]
	previous.Stop()
	restored := f.FoundCell(0, f.location, f.backupName)[0]
	concatenateFiles(f.t, identity.GetTrustFile(restored.IdentityDirectory), identity.GetTrustFile(previous.IdentityDirectory))
	membership, err := identity.ReadMembership(restored.IdentityDirectory)
	require.NoError(f.t, err)
	for _, executor := range f.Executors {
		executor.Stop()
		require.NoError(f.t, identity.WriteMembership(executor.IdentityDirectory, membership))
		executor.Start()
	}
}

// readLogOnceServed returns the first result of executor that is not unavailable.
func (f *externalFleet) readLogOnceServed(executor *testcluster.Node) (err error) {
	testcluster.WaitUntil(f.t, "storage serves or refuses the executor", func() bool {
		ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
		defer cancel()
		_, err = executor.Client.ReadLog(ctx, "notes", client.LogOptions{})
		return !errors.Is(err, client.ErrUnavailable)
	})
	return err
}

func TestRestoreRefusesThePreviousCertificatesOfAnotherIssuer(t *testing.T) {
	f := startExternalFleet(t, 1)
	f.restoreFirstCell()
	for _, executor := range f.Executors {
		err := f.readLogOnceServed(executor)
		require.ErrorIs(t, err, client.ErrPermissionDenied)
		require.ErrorContains(t, err, "needs a certificate whose validity starts after")
	}
	testcluster.WaitUntil(t, "a renewed certificate is accepted without a restart", func() bool {
		f.renewCertificate(f.Executors[0]) // Its validity can start within the second of the restore.
		return f.readLogOnceServed(f.Executors[0]) == nil
	})
	require.ErrorIs(t, f.readLogOnceServed(f.Executors[1]), client.ErrPermissionDenied)
	f.Executors[1].Stop()
	f.renewCertificate(f.Executors[1])
	f.Executors[1].Start()
	expectedfailure.Run(t, "override-undoes-a-revocation", `^the revoked executor read`, func() error {
		if f.readLogOnceServed(f.Executors[1]) == nil {
			return errors.New("the revoked executor read the log with a renewed certificate")
		}
		return nil
	})
}

func TestSurvivingCellSparesTheRenewalAfterARestore(t *testing.T) {
	f := startExternalFleet(t, 2)
	f.restoreFirstCell()
	err := f.readLogOnceServed(f.Executors[1])
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	require.ErrorContains(t, err, "is revoked")
	require.NoError(t, f.readLogOnceServed(f.Executors[0]))
	_, err = f.Executors[0].Client.CreateNamespace(t.Context(), "acme", client.NamespaceOptions{Cell: new(1)})
	require.NoError(t, err)
	f.Create("acme/notes", "")
}

func TestNewCellRefusesAnotherIssuerUntilCellZeroIsUpgraded(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	f := startCertifiedFleet(t, 1, testcluster.BuildCommit(t, format.PreviousRelease))
	created, err := f.Dev.FoundCell(t.Context(), 1, "", "")
	require.NoError(t, err)
	added := f.AddNode(created[0])
	added.Argv[0] = testcluster.GetBinary(t)
	concatenateFiles(t, identity.GetTrustFile(added.IdentityDirectory), f.getPath("bundle.pem"))
	added.Start()
	added.WaitReady()
	testcluster.WaitUntil(t, "the cell is added", func() bool {
		_, exitCode := f.RunCLI(f.Executors[0], "cluster", "add-cell", "--identity-dir", added.IdentityDirectory)
		return exitCode == 0
	})
	self, err := identity.Load(f.Executors[0].IdentityDirectory)
	require.NoError(t, err)
	httpClient := transport.NewClient(self, identity.Storage)
	defer httpClient.CloseIdleConnections()
	testcluster.WaitUntil(t, "the new cell responds", func() bool {
		_, err = pbconnect.NewStorageServiceClient(httpClient, "https://"+added.Address).GetNodeStatus(t.Context(), &pb.GetNodeStatusRequest{})
		_, isResponse := apierror.FromConnect(err)
		return err == nil || isResponse
	})
	expectedfailure.Run(t, "new-cell-refuses-another-issuer", `may lack a revocation`, func() error { return err })
}
