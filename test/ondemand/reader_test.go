//go:build integration

package ondemand

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

// A reader is a child process, because a goroutine that waits in a page fault would stop this one's garbage collector.
const (
	readerCommand, populateCommand = "compare-files", "populate-page"

	exitReadFailed = 3
	exitWrongBytes = 4
)

var readModes = []string{"read", "mmap", "copy-up"}

// runReader compares this mode's share of the files, and goes on after a failed read.
func runReader(mode, source, mountPath string) (exitCode int) {
	fileCount := 0
	err := tree.Walk(source, func(path string, entry fs.DirEntry) error {
		if fileCount++; !entry.Type().IsRegular() || fileCount%len(readModes) != slices.Index(readModes, mode) {
			return nil
		}
		expected, err := os.ReadFile(filepath.Join(source, path))
		if err != nil || len(expected) == 0 {
			return err
		}
		if actual, err := readFile(mode, filepath.Join(mountPath, path), len(expected)); err != nil {
			fmt.Println(path, err)
			exitCode = max(exitCode, exitReadFailed)
		} else if !bytes.Equal(expected, actual) {
			fmt.Println(path, "has wrong bytes")
			exitCode = exitWrongBytes
		}
		return nil
	})
	if err != nil {
		fmt.Println(err)
		return 1
	}
	return exitCode
}

func populateFirstPage(path string) (exitCode int) {
	descriptor, err := unix.Open(path, unix.O_RDONLY, 0)
	if err == nil {
		_, err = unix.Mmap(descriptor, 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
	}
	if err != nil {
		fmt.Println(err)
		return 1
	}
	return 0
}

func readFile(mode, path string, size int) (data []byte, err error) {
	flags := os.O_RDONLY
	if mode == "copy-up" {
		flags = os.O_RDWR
	}
	file, err := os.OpenFile(path, flags, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if mode != "mmap" {
		return io.ReadAll(file)
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	debug.SetPanicOnFault(true)
	defer func() {
		if fault := recover(); fault != nil {
			err = fmt.Errorf("SIGBUS: %v", fault)
		}
		err = errors.Join(err, unix.Munmap(mapping))
	}()
	return bytes.Clone(mapping), nil
}

// process is a child that the end of the test kills.
type process struct {
	*exec.Cmd
	output bytes.Buffer
	exited chan struct{}
}

func (f *fixture) startProcess(name string, arguments ...string) *process {
	p := &process{Cmd: exec.CommandContext(f.Context(), name, arguments...), exited: make(chan struct{})}
	p.Stdout, p.Stderr = &p.output, &p.output
	require.NoError(f, p.Start())
	go func() {
		_ = p.Wait() // ProcessState has the result.
		close(p.exited)
	}()
	return p
}

func (p *process) isRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// startReaders starts one reader for each mode. Together they read every file.
func (f *fixture) startReaders(mount client.Mount) (readers []*process) {
	for _, mode := range readModes {
		readers = append(readers, f.startProcess("/proc/self/exe", readerCommand, mode, f.source, mount.Path))
	}
	return readers
}

// requireExit waits for the processes, which must have one of exitCodes.
func (f *fixture) requireExit(processes []*process, exitCodes ...int) {
	f.Helper()
	timeout := time.After(testcluster.WaitTimeout)
	for _, p := range processes {
		select {
		case <-p.exited:
			require.Contains(f, exitCodes, p.ProcessState.ExitCode(), "%q: %.2000s", p.Args, &p.output)
		case <-timeout:
			require.FailNow(f, "a process does not exit", "%q waits in %s", p.Args, readStacks(p.Process.Pid))
		}
	}
}

func readStacks(processID int) (stacks []byte) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stack", processID)) // The pattern is valid.
	for _, path := range paths {
		stack, _ := os.ReadFile(path) // The thread may have ended.
		stacks = append(stacks, stack...)
	}
	return stacks
}

// waitUntilBlocked returns once each process waits for a page. That can be a page of its own executable.
func (f *fixture) waitUntilBlocked(processes ...*process) {
	f.Helper()
	f.waitUntilBlockedIn("", processes...)
}

// waitUntilBlockedIn returns once each process waits for a page below a kernel function whose name has functionPrefix.
func (f *fixture) waitUntilBlockedIn(functionPrefix string, processes ...*process) {
	f.Helper()
	for _, p := range processes {
		testcluster.WaitUntil(f, fmt.Sprintf("%q waits for content", p.Args), func() bool {
			if !p.isRunning() {
				require.FailNow(f, "a process exited without its content", "%q: %s", p.Args, &p.output)
			}
			stacks := readStacks(p.Process.Pid)
			return bytes.Contains(stacks, []byte("folio_wait_bit")) && bytes.Contains(stacks, []byte("filemap_")) && bytes.Contains(stacks, []byte(functionPrefix))
		})
	}
}
