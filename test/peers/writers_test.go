//go:build integration

package peers_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	etcd "go.etcd.io/etcd/client/v3"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

const sharedName = "memory.txt"

// A store gives writers a common base, on which each appends conditionally to a file or key.
type store interface {
	// prepare opens writerCount writers on the newest version.
	prepare(writerCount int)
	// appendLine retries until the line is saved, and returns its attempts.
	appendLine(writer int, name, line string) (int, error)
	read(name string) string
}

func appendToFile(path, line string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteString(line)
	return errors.Join(err, file.Close())
}

func readFile(b *testing.B, path string) string {
	data, err := os.ReadFile(path)
	require.NoError(b, err)
	return string(data)
}

type snapwsStore struct {
	b       *testing.B
	cluster *testcluster.Cluster
	mounts  []string
	// reader is a mount of the newest generation, or empty after a write.
	reader string
}

func (s *snapwsStore) getExecutor(writer int) *testcluster.Node {
	return s.cluster.Executors[writer%len(s.cluster.Executors)]
}

func (s *snapwsStore) prepare(writerCount int) {
	for writer, path := range s.mounts {
		require.NoError(s.b, s.getExecutor(writer).Client.Unmount(s.b.Context(), path, client.UnmountOptions{}))
	}
	s.mounts, s.reader = make([]string, writerCount), ""
	for writer := range s.mounts {
		s.mounts[writer] = s.cluster.Mount(s.getExecutor(writer), workspace, client.MountOptions{Complete: true}).Path
	}
}

func (s *snapwsStore) appendLine(writer int, name, line string) (int, error) {
	if err := appendToFile(filepath.Join(s.mounts[writer], name), line); err != nil {
		return 0, err
	}
	result, err := s.getExecutor(writer).Client.Commit(s.b.Context(), s.mounts[writer], client.CommitOptions{Merge: client.MergeUnion})
	return result.Attempts, err
}

func (s *snapwsStore) read(name string) string {
	if s.reader == "" {
		s.reader = s.cluster.Mount(s.getExecutor(0), workspace, client.MountOptions{Complete: true}).Path
	}
	return readFile(s.b, filepath.Join(s.reader, name))
}

// subversionStore gives each writer an empty working copy with only the shared file, which is Subversion's cheapest.
type subversionStore struct {
	b         *testing.B
	system    subversionSystem
	directory string
}

func (s *subversionStore) getCopy(writer int) string {
	return filepath.Join(s.directory, fmt.Sprint(writer))
}

func (s *subversionStore) prepare(writerCount int) {
	s.directory = s.b.TempDir()
	require.NoError(s.b,
		runCommands(s.b.Context(), s.directory, []string{"svn", "checkout", "--depth=empty", s.system.url, "0"}, []string{"svn", "update", "0/" + sharedName}))
	for writer := 1; writer < writerCount; writer++ {
		testcluster.RunTool(s.b, "cp", "-a", s.getCopy(0), s.getCopy(writer))
	}
}

func (s *subversionStore) appendLine(writer int, name, line string) (int, error) {
	ctx, directory := s.b.Context(), s.getCopy(writer)
	for attemptCount := 1; ; attemptCount++ {
		commands := [][]string{{"svn", "commit", "--message=run", name}}
		if _, err := os.Stat(filepath.Join(directory, name)); err != nil {
			commands = slices.Insert(commands, 0, []string{"svn", "add", name})
		}
		err := errors.Join(appendToFile(filepath.Join(directory, name), line), runCommands(ctx, directory, commands...))
		if err == nil || !strings.Contains(err.Error(), "out of date") && !strings.Contains(err.Error(), "Conflict") {
			return attemptCount, err
		}
		if err := runCommands(ctx, directory, []string{"svn", "revert", name}, []string{"svn", "update", name}); err != nil {
			return attemptCount, err
		}
	}
}

func (s *subversionStore) read(name string) string {
	return testcluster.RunTool(s.b, "svn", "cat", s.system.url+"/"+name)
}

// etcdStore is a bare compare-and-swap, over five members without TLS.
type etcdStore struct {
	b      *testing.B
	leader *etcd.Client
	// known holds each writer's last view of each key.
	known []map[string]version
}

type version struct {
	value    string
	revision int64
}

func startEtcd(b *testing.B) *etcdStore {
	var peerURLs, members, endpoints []string
	for index := range 5 {
		peerURLs = append(peerURLs, "http://127.0.0.1:"+findFreePort(b))
		members = append(members, fmt.Sprint("m", index, "=", peerURLs[index]))
	}
	for index, peerURL := range peerURLs {
		port := findFreePort(b)
		endpoints = append(endpoints, "http://127.0.0.1:"+port)
		startServer(b, port, "etcd", "--name", fmt.Sprint("m", index), "--data-dir", b.TempDir(), "--initial-cluster", strings.Join(members, ","),
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			"--listen-client-urls", endpoints[index], "--advertise-client-urls", endpoints[index])
	}
	connection, err := etcd.New(etcd.Config{Endpoints: endpoints})
	require.NoError(b, err)
	b.Cleanup(func() { _ = connection.Close() })
	testcluster.WaitUntil(b, "etcd's leader", func() bool {
		return slices.ContainsFunc(endpoints, func(endpoint string) bool {
			ctx, cancel := context.WithTimeout(b.Context(), time.Second)
			defer cancel()
			status, err := connection.Status(ctx, endpoint)
			connection.SetEndpoints(endpoint)
			return err == nil && status.Leader == status.Header.MemberId
		})
	})
	return &etcdStore{b: b, leader: connection}
}

func (s *etcdStore) prepare(writerCount int) {
	s.known = nil
	for range writerCount {
		s.known = append(s.known, map[string]version{})
	}
}

func (s *etcdStore) appendLine(writer int, name, line string) (int, error) {
	for attemptCount := 1; ; attemptCount++ {
		base := s.known[writer][name]
		response, err := s.leader.Txn(s.b.Context()).If(etcd.Compare(etcd.ModRevision(name), "=", base.revision)).
			Then(etcd.OpPut(name, base.value+line)).Else(etcd.OpGet(name)).Commit()
		if err != nil {
			return attemptCount, err
		}
		if response.Succeeded {
			s.known[writer][name] = version{base.value + line, response.Header.Revision}
			return attemptCount, nil
		}
		current := response.Responses[0].GetResponseRange().Kvs[0]
		s.known[writer][name] = version{string(current.Value), current.ModRevision}
	}
}

func (s *etcdStore) read(name string) string {
	response, err := s.leader.Get(s.b.Context(), name)
	require.NoError(s.b, err)
	return string(response.Kvs[0].Value)
}

// BenchmarkWriters times many writers of one 80,000-file workspace.
func BenchmarkWriters(b *testing.B) {
	source := b.TempDir()
	require.NoError(b, errors.Join(tree.Generate(source, tree.NewSpec(*seed, 80_000, 20e6)), appendToFile(filepath.Join(source, sharedName), "")))
	b.Run("snapws", func(b *testing.B) {
		s := &snapwsStore{b: b, cluster: startSnapws(b, 5)}
		s.cluster.Create(workspace, source)
		measureWriters(b, s, 150, 1500)
		measureContention(b, s)
	})
	b.Run("etcd", func(b *testing.B) { measureWriters(b, startEtcd(b), 150) })
	b.Run("svn", func(b *testing.B) {
		system := startSubversion(b)
		require.NoError(b, system.importTree(source))
		measureWriters(b, &subversionStore{b: b, system: system}, 150)
	})
}

// appendOnce has each prepared writer append one line to the file that getName gives it. It returns the most attempts of any.
func appendOnce(s store, writerCount int, round string, getName func(writer int) string) (float64, error) {
	attemptCounts := make([]int, writerCount)
	err := runConcurrently(writerCount, func(writer int) (err error) {
		attemptCounts[writer], err = s.appendLine(writer, getName(writer), getRecord(round, writer))
		return err
	})
	return float64(slices.Max(attemptCounts)), err
}

func getRecord(round string, writer int) string { return fmt.Sprintf("<%s %d>\n", round, writer) }

func measureWriters(b *testing.B, s store, writerCounts ...int) {
	for _, writerCount := range writerCounts {
		for _, kind := range []string{"own files", "one file"} {
			var times, attempts []float64
			for repeat := range *repeatCount {
				round := fmt.Sprint(kind[:3], writerCount, "-", repeat)
				getName := func(writer int) string {
					if kind == "one file" {
						return sharedName
					}
					return fmt.Sprint(round, "-", writer)
				}
				s.prepare(writerCount)
				times = append(times, timeStep(b, func() error {
					attemptCount, err := appendOnce(s, writerCount, round, getName)
					attempts = append(attempts, attemptCount)
					return err
				}))
				for writer := range writerCount {
					require.Equal(b, 1, strings.Count(s.read(getName(writer)), getRecord(round, writer)))
				}
			}
			printFigure(b, fmt.Sprint(writerCount, " on ", kind), "ms", times...)
			printFigure(b, "  most attempts", "", attempts...)
		}
	}
	for _, writerCount := range []int{1, 150} {
		var rates []float64
		for repeat := range *repeatCount {
			getName := func(writer int) string { return fmt.Sprint("sustained", writerCount, "-", repeat, "-", writer) }
			s.prepare(writerCount)
			rate, counts := measureRate(b, writerCount, func(writer, _ int) error {
				_, err := s.appendLine(writer, getName(writer), "\n")
				return err
			})
			for writer, count := range counts {
				require.Len(b, s.read(getName(writer)), count)
			}
			rates = append(rates, rate)
		}
		printFigure(b, fmt.Sprint("sustained, ", writerCount, " writers"), "/s", rates...)
	}
}

// measureContention times a 10,000-file commit to the workspace, and runs on another one, while it is idle and while 150 writers append to one file.
func measureContention(b *testing.B, s *snapwsStore) {
	ctx, executor := b.Context(), s.getExecutor(0)
	s.cluster.Create("other", "")
	large, other := map[bool][]float64{}, map[bool][]float64{}
	for repeat := range 2 * *repeatCount {
		isContended := repeat%2 == 1
		s.prepare(150)
		mount := s.cluster.Mount(executor, workspace, client.MountOptions{Complete: true})
		require.NoError(b, tree.Generate(filepath.Join(mount.Path, fmt.Sprint("bulk", repeat)), tree.NewSpec(*seed+uint64(repeat), 10_000, 20e6)))
		contentionContext, endContention := context.WithCancel(ctx)
		contentionErr := make(chan error, 1)
		go func() {
			contentionErr <- runConcurrently(150, func(writer int) (err error) {
				for isContended && err == nil && contentionContext.Err() == nil {
					_, err = s.appendLine(writer, fmt.Sprint("contended", repeat), "x\n")
				}
				return err
			})
		}()
		var latencies []float64
		for step := range 500 {
			start := time.Now()
			_, err := executor.Client.Run(ctx, "other", client.RunOptions{}, func(_ context.Context, mount client.Mount) error {
				return appendToFile(filepath.Join(mount.Path, "note"), fmt.Sprintln(step))
			})
			require.NoError(b, err)
			latencies = append(latencies, getMillisecondsSince(start))
		}
		other[isContended] = append(other[isContended], getQuantile(latencies, 0.99))
		large[isContended] = append(large[isContended], timeStep(b, func() error {
			_, err := executor.Client.Commit(ctx, mount.Path, client.CommitOptions{})
			return err
		}))
		endContention()
		require.NoError(b, <-contentionErr)
	}
	printFigure(b, "10,000 files, idle", "ms", large[false]...)
	printFigure(b, "10,000 files, contended", "ms", large[true]...)
	printFigure(b, "other p99, idle", "ms", other[false]...)
	printFigure(b, "other p99, contended", "ms", other[true]...)
}
