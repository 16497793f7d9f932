// Command warmload measures warm runs on a development cluster with one executor and default settings.
// It uses only the command line and the clients, so it also builds in a checkout of release 53cc2b5.
//
// Usage: warmload [flags] SCENARIO...
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/quillfern/snapws/client"
)

var (
	binaryPath    = flag.String("binary", "snapws", "the build to measure")
	clientName    = flag.String("client", "go", "what makes the measured runs: go, python or command")
	duration      = flag.Duration("duration", 3*time.Second, "length of each measurement")
	workerCount   = flag.Int("workers", 32, "concurrent runs of the scenario parallel")
	mountCount    = flag.Int("mounts", 1000, "open mounts of the scenario crowded")
	pythonPath    = flag.String("python", "python3", "an interpreter that can import the client of the measured build")
	executorFlags = flag.String("executor-flags", "", "flags for the executor, separated by spaces")
)

var scenarios = map[string]func(*cluster) error{
	"sequential": func(c *cluster) error { return c.measureRuns("sequential", 2000, 1) },
	"large":      func(c *cluster) error { return c.measureRuns("large", 20000, 1) },
	"parallel":   func(c *cluster) error { return c.measureRuns("parallel", 2000, *workerCount) },
	"crowded":    (*cluster).measureCrowded,
	"neighbor":   (*cluster).measureNeighbor,
	"stale":      (*cluster).measureStale,
	"overload":   (*cluster).measureOverload,
}

func main() {
	flag.Parse()
	if err := runScenarios(flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func runScenarios(names []string) (err error) {
	for _, name := range names {
		if scenarios[name] == nil {
			return fmt.Errorf("scenario %q is not one of %q", name, slices.Sorted(maps.Keys(scenarios)))
		}
	}
	directory, err := os.MkdirTemp("", "warmload")
	if err != nil {
		return err
	}
	c := &cluster{directory: directory, socketPath: filepath.Join(directory, "cluster", "executor-0", "socket"), templates: map[int]string{}}
	c.client, c.phaseMilliseconds = client.New(c.socketPath), map[string]float64{}
	python := &pythonPool{socketPath: c.socketPath}
	c.run = map[string]runFunction{"go": c.runWithClient, "python": python.run, "command": c.runWithCommand}[*clientName]
	if c.run == nil {
		return errors.Join(fmt.Errorf("-client is %q, expected go, python or command", *clientName), os.Remove(directory))
	}
	defer func() {
		c.client.Close()
		err = errors.Join(err, python.close())
		err = errors.Join(err, c.runCommand("dev", "down", "--dir", filepath.Join(directory, "cluster")), os.RemoveAll(directory))
	}()
	executorCount := 1
	if slices.Contains(names, "stale") {
		executorCount = 2
	}
	arguments := []string{"dev", "up", "--detach", "--executors", strconv.Itoa(executorCount), "--dir", filepath.Join(directory, "cluster")}
	for executorFlag := range strings.FieldsSeq(*executorFlags) {
		arguments = append(arguments, "--executor-flag="+executorFlag)
	}
	if err := c.runCommand(arguments...); err != nil {
		return err
	}
	for _, name := range names {
		if err := scenarios[name](c); err != nil {
			return fmt.Errorf("scenario %s: %w", name, err)
		}
	}
	return nil
}

type cluster struct {
	directory, socketPath string
	client                *client.Client
	// run makes the measured runs.
	run runFunction
	// templates maps a number of files to the workspace that has them.
	templates map[int]string
	// mutex guards phaseMilliseconds, which has the sums of the Go client's timings.
	mutex             sync.Mutex
	phaseMilliseconds map[string]float64
}

func (c *cluster) runCommand(arguments ...string) error {
	command := exec.Command(*binaryPath, arguments...)
	command.Env = append(os.Environ(), "SNAPWS_SOCKET="+c.socketPath)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("snapws %s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return nil
}

func getFilePath(index int) string { return fmt.Sprintf("package%02d/file%05d.txt", index%40, index) }

// createWorkspace returns a new workspace with fileCount files, of which getFilePath(0) is empty.
func (c *cluster) createWorkspace(fileCount int) (string, error) {
	if c.templates[fileCount] == "" {
		template := "template" + strconv.Itoa(fileCount)
		for index := range fileCount {
			path := filepath.Join(c.directory, template, getFilePath(index))
			content := strings.Repeat(rand.Text()+"\n", min(index, 1)*64)
			if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(content), 0o644)); err != nil {
				return "", err
			}
		}
		if err := c.runCommand("create", template, "--from", filepath.Join(c.directory, template)); err != nil {
			return "", err
		}
		c.templates[fileCount] = template
	}
	name := strings.ToLower(rand.Text())
	_, err := c.client.Fork(context.Background(), c.templates[fileCount], name, client.ForkOptions{})
	return name, err
}

// A runFunction makes one run, which fails unless the file at previousPath has previousContent, and writes content to path.
type runFunction func(workspace, previousPath, previousContent, path, content string) error

func (c *cluster) runWithClient(workspace, previousPath, previousContent, path, content string) error {
	result, err := c.client.Run(context.Background(), workspace, client.RunOptions{}, func(_ context.Context, mount client.Mount) error {
		if actual, err := os.ReadFile(filepath.Join(mount.Path, previousPath)); err != nil || string(actual) != previousContent {
			return errors.Join(fmt.Errorf("%q lacks the content that the previous run committed", previousPath), err)
		}
		return os.WriteFile(filepath.Join(mount.Path, path), []byte(content), 0o644)
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for phase, milliseconds := range result.Timings {
		c.phaseMilliseconds[phase] += milliseconds
	}
	return err
}

func (c *cluster) runWithCommand(workspace, previousPath, previousContent, path, content string) error {
	const script = `read -r actual <"$0"; test "$actual" = "$1" && printf %s "$3" >"$2"`
	return c.runCommand("run", workspace, "--", "sh", "-c", script, previousPath, previousContent, path, content)
}

// readProcessFile returns a file of /proc for each node of role.
func (c *cluster) readProcessFile(role, name string) (contents [][]byte) {
	pidPaths, _ := filepath.Glob(filepath.Join(c.directory, "cluster", role+"-*", "pid")) // The pattern is valid.
	for _, pidPath := range pidPaths {
		pid, pidErr := os.ReadFile(pidPath)
		content, err := os.ReadFile(filepath.Join("/proc", string(bytes.TrimSpace(pid)), name))
		if err = errors.Join(pidErr, err); err != nil {
			log.Print(err)
			continue
		}
		contents = append(contents, content)
	}
	return contents
}

// sumFields returns the sum of the numbers at indexes in the fields of each content.
func sumFields(contents [][]byte, indexes ...int) (sum float64) {
	for _, content := range contents {
		for _, index := range indexes {
			value, _ := strconv.ParseFloat(string(bytes.Fields(content)[index]), 64) // The kernel prints numbers.
			sum += value
		}
	}
	return sum
}

func (c *cluster) readProcessorMilliseconds(role string) float64 {
	const userTimeIndex, systemTimeIndex, tickMilliseconds = 13, 14, 10
	return tickMilliseconds * sumFields(c.readProcessFile(role, "stat"), userTimeIndex, systemTimeIndex)
}

func (c *cluster) readExecutorResidentBytes() float64 {
	return float64(os.Getpagesize()) * sumFields(c.readProcessFile("executor", "statm"), 1)
}
