// Command mutate measures the checkers: it compiles the product with one deliberate bug at a time, and requires that they find it.
// It runs from the module's root, as root, and changes no file of the checkout.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
)

func main() {
	only := flag.String("only", "", "apply only the mutations whose name contains this text")
	clockBinary := flag.String("clock-binary", "", "only build an executable with an adjustable wall clock at this path, for the fault suite")
	flag.Parse()
	directory, err := os.MkdirTemp("", "snapws-mutate")
	if err != nil {
		log.Fatal(err)
	}
	if b := (builder{directory}); *clockBinary != "" {
		err = b.buildClockBinary(*clockBinary)
	} else {
		err = b.checkMutations(*only)
	}
	if err := errors.Join(err, os.RemoveAll(directory)); err != nil {
		log.Fatal(err)
	}
}

// builder writes its temporary files in directory.
type builder struct{ directory string }

func (b builder) checkMutations(only string) error {
	var results []error
	runCheck := func(name string, check func() error) {
		if strings.Contains(name, only) {
			err := check()
			fmt.Printf("%s: found = %t\n", name, err == nil)
			results = append(results, err)
		}
	}
	for _, m := range safeguards {
		runCheck(m.name, func() error { return b.checkSafeguard(m) })
	}
	for _, m := range bugs {
		runCheck(m.name, func() error { return b.checkBug(m) })
	}
	if len(results) == 0 {
		return fmt.Errorf("no mutation's name contains %q", only)
	}
	return errors.Join(results...)
}

func (b builder) checkSafeguard(m safeguard) error {
	overlay, err := b.writeOverlay(filepath.Join("internal/storage", m.file), m.original, m.mutated, map[string]string{})
	if err != nil {
		return err
	}
	selection := "-run=^(" + strings.Join(m.tests, "|") + ")$"
	if _, err := runGo("test", "-tags=integration", selection, m.testPackage); err != nil {
		return fmt.Errorf("the tests fail without the mutation %q: %w", m.name, err)
	}
	output, _ := runGo("test", "-tags=integration", "-vet=off", overlay, selection, m.testPackage) // The output names the failed tests.
	for _, test := range m.tests {
		if !strings.Contains(output, "--- FAIL: "+test+" ") {
			return fmt.Errorf("%s does not fail with the mutation %q:\n%s", test, m.name, output)
		}
	}
	return nil
}

func (b builder) checkBug(m bug) error {
	overlay, err := b.writeOverlay(filepath.Join("internal/storage", m.file), m.original, m.mutated, map[string]string{})
	if err != nil {
		return err
	}
	binary := filepath.Join(b.directory, "snapws")
	if err := errors.Join(buildBinary(overlay, binary), os.Setenv("SNAPWS_TEST_BINARY", binary)); err != nil {
		return err
	}
	_, err = runGo("test", "-tags=integration", "-count=1", "./test/fault", "-run=TestSuiteFindsADeliberateBug", "-only", m.faultPattern, "-expect", m.expected)
	return err
}

// writeOverlay returns the flag with which the go command sees files, and the file at path with its only occurrence of original replaced.
func (b builder) writeOverlay(path, original, replacement string, files map[string]string) (string, error) {
	source, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	if count := strings.Count(string(source), original); count != 1 {
		return "", fmt.Errorf("%s has %d occurrences of %q, expected 1", path, count, original)
	}
	files[path] = strings.Replace(string(source), original, replacement, 1)
	replacements := map[string]string{}
	for path, content := range files {
		replacements[path] = filepath.Join(b.directory, strconv.Itoa(len(replacements))+".go")
		if err := os.WriteFile(replacements[path], []byte(content), 0o600); err != nil {
			return "", err
		}
	}
	data, err := json.Marshal(map[string]any{"Replace": replacements})
	overlayPath := filepath.Join(b.directory, "overlay.json")
	return "-overlay=" + overlayPath, errors.Join(err, os.WriteFile(overlayPath, data, 0o600))
}

func buildBinary(overlay, path string) error {
	_, err := runGo("build", "-tags=failpoints", overlay, "-o", path, "./cmd/snapws")
	return err
}

func runGo(arguments ...string) (string, error) {
	output, err := exec.Command("go", arguments...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("go %q: %w\n%s", arguments, err, output)
	}
	return string(output), err
}
