//go:build integration

// Package script tests the command line's contract with testscript.
//
// The scripts in testdata/shared run against one cluster per backend, each with its own workspace $WS.
// Those in testdata/standalone start what they need. Beside testscript's commands they have:
//
//	exits CODE PROGRAM ARGUMENT...   run a program that must exit with CODE
//	json FIELD VALUE...              check fields of the last standard output, which must be one JSON object
//	setenv-json VARIABLE FIELD       store such a field
//	wait-until PROGRAM ARGUMENT...   repeat a program until it succeeds
package script

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/devcluster"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestSharedCluster(t *testing.T) {
	t.Parallel()
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		t.Parallel()
		cluster := testcluster.Start(t, testcluster.Config{Backend: backend})
		runScripts(t, "testdata/shared", cluster.Binary, func(env *testscript.Env) {
			env.Setenv("WS", strings.TrimPrefix(filepath.Base(env.WorkDir), "script-"))
			env.Setenv("BACKEND", backend)
			env.Setenv("SNAPWS_SOCKET", cluster.Executors[0].Socket)
			env.Setenv("OTHER_SOCKET", cluster.Executors[1].Socket)
			env.Defer(func() {
				for _, executor := range cluster.Executors {
					discardMounts(t, executor.Client, env.WorkDir, env.Getenv("PUBLIC"))
				}
			})
		})
	})
}

func discardMounts(t *testing.T, executor *client.Client, directories ...string) {
	mounts, err := executor.ListMounts(context.Background())
	for _, mount := range mounts {
		for _, directory := range directories {
			if strings.HasPrefix(mount.Path, directory+"/") {
				err = errors.Join(err, executor.Unmount(context.Background(), mount.Path, client.UnmountOptions{Discard: true}))
			}
		}
	}
	if err != nil {
		t.Errorf("discard the mounts under %q: %v", directories, err)
	}
}

func TestStandalone(t *testing.T) {
	t.Parallel()
	binary := filepath.Join(createPublicDirectory(t), "snapws")
	testcluster.RunTool(t, "install", "-m", "755", testcluster.GetBinary(t), binary)
	runScripts(t, "testdata/standalone", binary, func(env *testscript.Env) {
		env.Setenv("LONG_NAME", strings.Repeat("long", 30))
		// A script that uses fixed ports gets its own loopback network.
		env.Setenv("NETWORK", fmt.Sprintf("127.%d.%d", 1+rand.N(250), rand.N(250)))
		env.Defer(func() {
			for _, directory := range []string{"cluster", env.Getenv("LONG_NAME"), ".local/state/snapws/dev"} {
				if cluster, err := devcluster.Load(filepath.Join(env.Getenv("PUBLIC"), directory)); err == nil {
					if _, err := cluster.Down(context.Background()); err != nil {
						t.Errorf("stop the cluster in %q: %v", cluster.Directory, err)
					}
				}
			}
			if err := testcluster.DetachMounts(env.Getenv("PUBLIC")); err != nil {
				t.Errorf("detach mounts: %v", err)
			}
		})
	})
}

// createPublicDirectory returns a directory that other users can enter, unlike $WORK.
func createPublicDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("", "snapws-script")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	require.NoError(t, os.Chmod(directory, 0o755))
	directory, err = filepath.EvalSymlinks(directory)
	require.NoError(t, err)
	return directory
}

func runScripts(t *testing.T, directory, binary string, setup func(*testscript.Env)) {
	publicRoot, moduleRoot := createPublicDirectory(t), testcluster.GetModuleRoot(t)
	testscript.Run(t, testscript.Params{
		Dir: directory,
		Setup: func(env *testscript.Env) error {
			public := filepath.Join(publicRoot, filepath.Base(env.WorkDir))
			env.Setenv("PUBLIC", public)
			env.Setenv("HOME", public)
			env.Setenv("MODULE", moduleRoot)
			env.Setenv("PATH", filepath.Dir(binary)+":"+env.Getenv("PATH"))
			// A process with the race detector otherwise sleeps for a second at exit.
			env.Setenv("GORACE", "atexit_sleep_ms=0")
			setup(env)
			return os.Mkdir(public, 0o755)
		},
		Condition: func(condition string) (bool, error) {
			switch condition {
			case "root":
				return os.Geteuid() == 0 && testcluster.HasPrivilege(), nil
			case "namespaces":
				return testcluster.HasPrivilege() || exec.Command("unshare", "--map-root-user", "--mount", "true").Run() == nil, nil
			}
			return false, fmt.Errorf("unknown condition %q", condition)
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits": checkExitCode, "json": checkFields, "setenv-json": storeField, "wait-until": repeatUntilSuccess,
		},
	})
}

func checkExitCode(script *testscript.TestScript, _ bool, arguments []string) {
	exitCode := 0
	err := script.Exec(arguments[1], arguments[2:]...)
	if exitErr, ok := errors.AsType[*exec.ExitError](err); ok {
		exitCode, err = exitErr.ExitCode(), nil
	}
	script.Check(err)
	if strconv.Itoa(exitCode) != arguments[0] {
		script.Fatalf("exit code is %d, expected %s", exitCode, arguments[0])
	}
}

// readField returns the field at a dotted path: a string as it is, and any other value as JSON. A list also has the key "length".
func readField(script *testscript.TestScript, path string) string {
	var object map[string]any
	script.Check(json.Unmarshal([]byte(script.ReadFile("stdout")), &object))
	var value any = object
	for key := range strings.SplitSeq(path, ".") {
		found := false
		switch container := value.(type) {
		case map[string]any:
			value, found = container[key]
		case []any:
			if index, err := strconv.Atoi(key); err == nil && index < len(container) {
				value, found = container[index], true
			} else if key == "length" {
				value, found = len(container), true
			}
		}
		if !found {
			script.Fatalf("field %q is absent", path)
		}
	}
	if text, ok := value.(string); ok {
		if _, err := strconv.ParseUint(text, 10, 64); err == nil {
			return strconv.Quote(text) // A number in a string must not pass for a number.
		}
		return text
	}
	data, err := json.Marshal(value)
	script.Check(err)
	return string(data)
}

func checkFields(script *testscript.TestScript, negated bool, arguments []string) {
	for index := 0; index < len(arguments); index += 2 {
		if actual := readField(script, arguments[index]); (actual == arguments[index+1]) == negated {
			script.Fatalf("field %q is %s", arguments[index], actual)
		}
	}
}

func storeField(script *testscript.TestScript, _ bool, arguments []string) {
	script.Setenv(arguments[0], readField(script, arguments[1]))
}

func repeatUntilSuccess(script *testscript.TestScript, _ bool, arguments []string) {
	for deadline := time.Now().Add(testcluster.WaitTimeout); script.Exec(arguments[0], arguments[1:]...) != nil; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			script.Fatalf("the program did not succeed within %s", testcluster.WaitTimeout)
		}
	}
}
