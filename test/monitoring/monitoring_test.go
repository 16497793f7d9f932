// Package monitoring_test checks what an operator sees against a running cluster.
package monitoring_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/test/testcluster"
)

func readFile(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

func TestOperatorsSeeAConflict(t *testing.T) {
	debug := []string{"--log-level=debug"}
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, GatewayCount: 1, StorageFlags: debug, ExecutorFlags: debug})
	executor := cluster.Executors[0]
	cluster.Create("notes", "")
	const name = "memory\x1b[2J\xff"
	var mounts []client.Mount
	for range 3 {
		mounts = append(mounts, cluster.Mount(executor, "notes", client.MountOptions{}))
	}
	for index, mount := range mounts {
		require.NoError(t, os.WriteFile(filepath.Join(mount.Path, name), []byte{byte(index)}, 0o644))
		_, exitCode := cluster.RunCLI(executor, "commit", mount.Path)
		require.Equal(t, min(index, 1)*3, exitCode)
	}
	_, err := executor.Client.Collect(t.Context(), "")
	require.NoError(t, err)
	token := cluster.IssueToken(access.Grant{Subject: "api", Prefix: "acme/", Rights: []access.Right{access.Read}}, time.Hour)
	_, err = cluster.Gateways[0].NewClient(token).ListWorkspaces(t.Context())
	require.NoError(t, err)

	t.Run("contention", func(t *testing.T) {
		output, _ := cluster.RunCLI(executor, "cluster", "contention")
		require.Regexp(t, `\n2 .* notes +"memory\\x1b\[2J\\xff"\n$`, output)
	})

	t.Run("logs share the request ID", func(t *testing.T) {
		log := readFile(t, executor.LogFile)
		require.NotContains(t, log, "\x1b")
		match := regexp.MustCompile(`method=Commit (request_id=\w+) code=conflict`).FindStringSubmatch(log)
		require.NotNil(t, match)
		require.Contains(t, readFile(t, cluster.Storage[0].LogFile), "method=Propose "+match[1])
	})

	t.Run("alerts and dashboard use real metrics", func(t *testing.T) {
		var served strings.Builder
		for _, node := range cluster.ListNodes() {
			response, err := http.Get(node.MetricsURL)
			require.NoError(t, err)
			_, err = io.Copy(&served, response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
		}
		alerts, dashboard := readFile(t, "../../deploy/monitoring/alerts.yml"), readFile(t, "../../deploy/monitoring/dashboard.json")
		runbook := readFile(t, "../../docs/runbook.md")
		require.True(t, json.Valid([]byte(dashboard)))
		for _, metric := range regexp.MustCompile(`snapws_\w+`).FindAllString(alerts+dashboard+runbook, -1) {
			require.True(t, regexp.MustCompile(`\n`+metric+`[{ ]`).MatchString(served.String()), "no node serves %s", metric)
		}
		for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(alerts, -1) {
			require.Contains(t, runbook, "\n### "+alert[1]+"\n")
		}
	})
}
