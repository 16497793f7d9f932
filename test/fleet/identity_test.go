package fleet_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/admin/doctor"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/test/testcluster"
)

func loadAuthority(t *testing.T, cluster *testcluster.Cluster) *identity.Authority {
	authority, err := identity.LoadAuthority(cluster.Dev.GetAuthorityDirectory())
	require.NoError(t, err)
	return authority
}

// reissueCertificate gives node a certificate for name. With a negative validity it has expired.
func reissueCertificate(t *testing.T, cluster *testcluster.Cluster, node *testcluster.Node, name string, validity time.Duration) {
	require.NoError(t, loadAuthority(t, cluster).Issue(node.IdentityDirectory, identity.Subject{Name: name, Role: node.Role, Zone: node.Zone}, validity))
}

func waitForLog(t *testing.T, pattern string, nodes ...*testcluster.Node) {
	testcluster.WaitUntil(t, "a log matches "+pattern, func() bool {
		return slices.ContainsFunc(nodes, func(node *testcluster.Node) bool {
			data, err := os.ReadFile(node.LogFile)
			return err == nil && regexp.MustCompile(pattern).Match(data)
		})
	})
}

func waitUntilNotReady(t *testing.T, node *testcluster.Node, cause string) {
	testcluster.WaitUntil(t, node.Name+" is not ready because of: "+cause, func() bool {
		err := node.CheckReady(t.Context())
		return err != nil && strings.Contains(err.Error(), cause)
	})
}

func runDoctor(t *testing.T, cluster *testcluster.Cluster, executor *testcluster.Node, arguments ...string) map[string]doctor.Check {
	output, _ := cluster.RunCLI(executor, append([]string{"doctor", "--json"}, arguments...)...)
	var report doctor.Report
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	checks := map[string]doctor.Check{}
	for _, check := range report.Checks {
		checks[check.Name] = check
	}
	return checks
}

func commitFile(t *testing.T, executor *testcluster.Node, mount client.Mount, name string) {
	require.NoError(t, os.WriteFile(filepath.Join(mount.Path, name), []byte(name), 0o644))
	_, err := executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
	require.NoError(t, err)
}

func TestLeaderWithAnExpiredCertificateHandsOver(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{ExecutorCount: 1})
	executor, expired := cluster.Executors[0], cluster.WaitForLeader()
	reissueCertificate(t, cluster, expired, expired.Name, -time.Hour)
	waitUntilNotReady(t, expired, "expired at")
	executor.Restart() // It has no established connection.
	testcluster.WaitUntil(t, "another node leads", func() bool {
		leader := cluster.FindLeader(t.Context())
		return leader != nil && leader != expired
	})
	cluster.Create("notes", "")
	reissueCertificate(t, cluster, expired, expired.Name, time.Hour)
	expired.WaitReady()
}

func TestExpiredExecutorNamesItsCertificate(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	executor, storage := cluster.Executors[0], cluster.Storage[0]
	cluster.Create("notes", "")
	mount := cluster.Mount(executor, "notes", client.MountOptions{})
	reissueCertificate(t, cluster, executor, executor.Name, -time.Hour)
	const cause = `the certificate of "executor-0" in .* expired at`
	require.Regexp(t, cause, executor.CheckReady(t.Context()))
	storage.Restart() // It ends the established connections.

	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	_, err := executor.Client.GetClusterStatus(ctx)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.Regexp(t, cause, err)
	checks := runDoctor(t, cluster, executor, "--identity-dir", executor.IdentityDirectory)
	for _, name := range []string{"certificate", "identity"} {
		require.Equal(t, doctor.Failed, checks[name].Status)
		require.Regexp(t, cause, checks[name].Detail)
	}
	waitForLog(t, `level=ERROR .*identity is unusable.* expired at`, executor)
	waitForLog(t, `level=WARN msg="refused a node's certificate" name=executor-0 .*expired`, storage)

	reissueCertificate(t, cluster, executor, executor.Name, time.Hour)
	require.NoError(t, executor.CheckReady(t.Context()))
	commitFile(t, executor, mount, "renewed")
}

func TestDuplicatedIdentityIsReportedAndReleasesNoPin(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{StorageCount: 1})
	original, duplicate := cluster.Executors[0], cluster.Executors[1]
	reissueCertificate(t, cluster, duplicate, original.Name, time.Hour)
	for _, node := range []*testcluster.Node{cluster.Storage[0], original} {
		node.Start()
		node.WaitReady()
	}
	cluster.Create("notes", "")
	mount := cluster.Mount(original, "notes", client.MountOptions{})
	_, err := original.Client.Collect(t.Context(), "") // It renews the session, so the leader knows this instance.
	require.NoError(t, err)
	duplicate.Start()
	for _, executor := range cluster.Executors {
		waitUntilNotReady(t, executor, `"executor-0" is duplicated`)
		waitForLog(t, `level=ERROR .*identity is duplicated" name=executor-0`, executor)
	}
	waitForLog(t, `level=ERROR .*identity is duplicated" name=executor-0`, cluster.Storage[0])
	check := runDoctor(t, cluster, duplicate)["identity"]
	require.Equal(t, doctor.Failed, check.Status)
	require.Contains(t, check.Detail, `"executor-0" is duplicated`)

	other := cluster.Mount(duplicate, "notes", client.MountOptions{})
	for _, executor := range cluster.Executors {
		_, err = executor.Client.Collect(t.Context(), "")
		require.NoError(t, err)
	}
	commitFile(t, original, mount, "first")
	commitFile(t, duplicate, other, "second")
}

// issuer is a platform's CA with an intermediate, made as docs/containers.md describes.
type issuer struct {
	t         *testing.T
	directory string
}

func (i issuer) getPath(name string) string { return filepath.Join(i.directory, name) }

func (i issuer) createCertificate(name, subject, signer string, extensions ...string) {
	arguments := []string{
		"req", "-x509", "-config", "/dev/null", "-newkey", "rsa:2048", "-noenc", "-days", "1", "-subj", subject,
		"-keyout", i.getPath(name + ".key"), "-out", i.getPath(name + ".crt"),
	}
	if signer != "" {
		arguments = append(arguments, "-CA", i.getPath(signer+".crt"), "-CAkey", i.getPath(signer+".key"))
	}
	for _, extension := range extensions {
		arguments = append(arguments, "-addext", extension)
	}
	testcluster.RunTool(i.t, "openssl", arguments...)
}

func concatenateFiles(t *testing.T, target string, sources ...string) {
	var content []byte
	for _, source := range sources {
		data, err := os.ReadFile(source)
		require.NoError(t, err)
		content = append(content, data...)
	}
	require.NoError(t, os.WriteFile(target+".new", content, 0o400))
	require.NoError(t, os.Rename(target+".new", target))
}

func TestExecutorUsesAnotherIssuer(t *testing.T) {
	t.Parallel()
	requireTool(t, "openssl")
	cluster := testcluster.Init(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	executor, storage, ca, installed := cluster.Executors[0], cluster.Storage[0], issuer{t, cluster.NewDirectory()}, cluster.NewDirectory()
	ca.createCertificate("root", "/CN=platform", "", "basicConstraints=critical,CA:true")
	ca.createCertificate("intermediate", "/CN=executors", "root", "basicConstraints=critical,CA:true")
	const dnsName, usages = "subjectAltName=DNS:executor.snapws.invalid", "extendedKeyUsage=clientAuth,serverAuth"
	subject := "/O=" + loadAuthority(t, cluster).ClusterID() + "/OU=executor/L=a/CN=node-17.example"
	certificatePath, keyPath := filepath.Join(installed, "tls.crt"), filepath.Join(installed, "tls.key")
	trustPath := filepath.Join(storage.IdentityDirectory, "ca.pem")
	installCertificate := func() { concatenateFiles(t, certificatePath, ca.getPath("node.crt"), ca.getPath("intermediate.crt")) }
	installKey := func() { concatenateFiles(t, keyPath, ca.getPath("node.key")) }
	concatenateFiles(t, trustPath, trustPath, ca.getPath("root.crt"))
	flags := []string{"--cert-file", certificatePath, "--key-file", keyPath, "--ca-file", trustPath}
	index := slices.Index(executor.Argv, "--identity-dir")
	configuration := filepath.Join(cluster.NewDirectory(), "executor.toml")
	// Nothing serves storage at the first address.
	require.NoError(t, os.WriteFile(configuration, fmt.Appendf(nil, "storage-address = [%q, %q]", "127.0.0.1:0", storage.Address), 0o644))
	executor.Argv = append(slices.Replace(executor.Argv, index, index+2, flags...), "--config", configuration)
	storage.Start()
	storage.WaitReady()

	for expected, request := range map[string][]string{
		`organization \(O\) "another"`:  {"/O=another/OU=executor/L=a/CN=n", dnsName, usages},
		`organizational unit \(OU\) ""`: {strings.Replace(subject, "/OU=executor", "", 1), dnsName, usages},
		`zone name ""`:                  {strings.Replace(subject, "/L=a", "", 1), dnsName, usages},
		`not executor.snapws.invalid`:   {subject, "subjectAltName=DNS:node", usages},
		`incompatible key usage`:        {subject, dnsName, "extendedKeyUsage=clientAuth"},
	} {
		ca.createCertificate("node", request[0], "intermediate", request[1:]...)
		installCertificate()
		installKey()
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
		output, err := exec.CommandContext(ctx, executor.Argv[0], executor.Argv[1:]...).CombinedOutput()
		cancel()
		require.Error(t, err)
		require.Regexp(t, expected, string(output))
		require.NoError(t, os.RemoveAll(executor.DataDirectory))
	}

	ca.createCertificate("node", subject, "intermediate", dnsName, usages)
	installCertificate()
	installKey()
	cluster.StartAll()
	cluster.Create("notes", "")
	mount := cluster.Mount(executor, "notes", client.MountOptions{})
	checks := runDoctor(t, cluster, executor, append(flags, "--storage-address", storage.Address)...)
	for _, name := range []string{"certificate", storage.Address, "identity"} {
		require.Equal(t, doctor.Passed, checks[name].Status, checks[name].Detail)
	}

	// Between the two replacements, the files do not match.
	ca.createCertificate("node", subject, "intermediate", dnsName, usages)
	installCertificate()
	storage.Restart()
	commitFile(t, executor, mount, "between")
	installKey()
	require.NoError(t, executor.CheckReady(t.Context()))
	ca.createCertificate("node", strings.Replace(subject, "node-17", "node-18", 1), "intermediate", dnsName, usages)
	installCertificate()
	installKey()
	require.ErrorContains(t, executor.CheckReady(t.Context()), `names executor "node-18.example" now`)

	// The saved membership lets it start while storage is down.
	storage.Kill()
	executor.Restart()
	entries, err := os.ReadDir(installed)
	require.NoError(t, err)
	require.Len(t, entries, 2)
}
