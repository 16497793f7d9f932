package gateway_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/test/testcluster"
)

// runCLI returns the standard output and the exit code of snapws with variables added to its environment.
func runCLI(t *testing.T, c *testcluster.Cluster, variables []string, arguments ...string) (string, int) {
	command := exec.CommandContext(t.Context(), c.Binary, arguments...)
	command.Env, command.Stderr = append(os.Environ(), variables...), t.Output()
	output, _ := command.Output() // The exit code is -1 if it did not start.
	return string(output), command.ProcessState.ExitCode()
}

func TestCommandLineUsesTheEndpoint(t *testing.T) {
	c := startCluster(t)
	gateway, socket := c.Gateways[0], c.Executors[0].Socket
	issue := []string{"token", "issue", "--json", "--signing-key-file", gateway.SigningKeyFile, "--subject", "api", "--allow", "read,write", "--ttl", "1h"}
	output, exitCode := runCLI(t, c, nil, append(issue, "--prefix", "acme/")...)
	var issued struct{ Token string }
	require.Zero(t, exitCode)
	require.NoError(t, json.Unmarshal([]byte(output), &issued))
	variables := []string{"SNAPWS_ENDPOINT=" + gateway.URL, "SNAPWS_SOCKET=" + socket, "SNAPWS_CA_FILE=" + gateway.CAFile, "SNAPWS_TOKEN=" + issued.Token}
	for _, step := range []struct {
		arguments []string
		exitCode  int
		output    string
	}{
		{append(slices.Clone(issue), "--prefix", "acme"), 2, "usage"},
		{[]string{"create", "acme/a"}, 0, "acme/a"},
		{[]string{"log", "acme/a", "--json"}, 0, `"subject":"api"`},
		{[]string{"create", "other/a", "--json"}, 1, "permission_denied"},
		{[]string{"delete", "acme/a", "--json"}, 1, "permission_denied"},
		{[]string{"create", "other/a", "--socket", socket}, 0, "other/a"},
		{[]string{"list", "--json", "--socket", socket, "--endpoint", gateway.URL}, 2, "exclude each other"},
		{[]string{"list", "--json", "--endpoint", "http://" + gateway.Address}, 2, "https"},
		{[]string{"run", "acme/a", "--socket", socket, "--no-isolation", "--", "sh", "-c", `echo "[$SNAPWS_TOKEN$SNAPWS_ENDPOINT]"`}, 0, "[]"},
	} {
		output, exitCode := runCLI(t, c, variables, step.arguments...)
		assert.Equal(t, step.exitCode, exitCode, "%q", step.arguments)
		assert.Contains(t, output, step.output, "%q", step.arguments)
	}
}

func TestConfigChangeNeedsOnlyTheAdminRight(t *testing.T) {
	c := startCluster(t)
	c.Create("acme/a", "")
	variables := []string{"SNAPWS_ENDPOINT=" + c.Gateways[0].URL, "SNAPWS_CA_FILE=" + c.Gateways[0].CAFile, "SNAPWS_TOKEN=" + issueToken(c, access.Admin)}
	for _, flag := range []string{"--label=plan=pro", "--max-bytes=100", "--exclude=*.tmp"} {
		_, exitCode := runCLI(t, c, variables, "config", "acme/a", flag)
		assert.Zero(t, exitCode, flag)
	}
}

func TestEachCallHasAnAuditLine(t *testing.T) {
	testcluster.RequireIntegration(t) // Only a process has a log of its own.
	c, ctx := startCluster(t), t.Context()
	remote := c.Gateways[0].NewClient(issueToken(c, allRights...))
	getResult(remote.Create(ctx, "acme/a", client.CreateOptions{}))(t)
	putAtHead(t, remote, "acme/a", "file", "content")
	require.NoError(t, remote.Export(ctx, "acme/a", 0, new(strings.Builder)))
	require.Error(t, getError(remote.Delete(ctx, "other/a")))
	require.Error(t, getError(remote.Delete(client.WithToken(ctx, ""), "acme/a")))
	getResult(c.Executors[0].Client.DeleteAndPurge(ctx, "acme/a"))(t)

	pattern := regexp.MustCompile(`msg=audit (.*) request_id=`)
	readLines := func(node *testcluster.Node) (lines []string) {
		for _, match := range pattern.FindAllStringSubmatch(string(getResult(os.ReadFile(node.LogFile))(t)), -1) {
			lines = append(lines, match[1])
		}
		return lines
	}
	expected := []string{
		"subject=acme-api operation=Create workspace=acme/a generation=1 result=ok",
		"subject=acme-api operation=ListFiles workspace=acme/a generation=1 result=ok",
		"subject=acme-api operation=Put workspace=acme/a generation=2 result=ok",
		"subject=acme-api operation=Export workspace=acme/a generation=2 result=ok",
		"subject=acme-api operation=Delete workspace=other/a generation=0 result=permission_denied",
		`subject="" operation=Delete workspace="" generation=0 result=permission_denied`,
	}
	testcluster.WaitUntil(t, "the gateway has logged each call", func() bool { return len(readLines(c.Gateways[0])) >= len(expected) })
	assert.ElementsMatch(t, expected, readLines(c.Gateways[0]))
	testcluster.WaitUntil(t, "the executor has logged the purge", func() bool {
		return slices.ContainsFunc(readLines(c.Executors[0]), regexp.MustCompile(`subject=uid:\d+ operation=Purge workspace=acme/a .* result=ok`).MatchString)
	})
}
