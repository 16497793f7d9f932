package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
)

// pythonWorker makes one run for each line of arguments, and prints a line after it.
const pythonWorker = `
import pathlib, sys, snapws
with snapws.Client() as client:
    for line in sys.stdin:
        workspace, previous_path, previous_content, path, content = line.rstrip("\n").split(" ")
        with client.mount(workspace) as mount:
            assert pathlib.Path(mount.path, previous_path).read_text() == previous_content
            pathlib.Path(mount.path, path).write_text(content)
            mount.commit()
        print(flush=True)
`

func (c *cluster) measurePython() error {
	command := exec.Command(*pythonPath, "-c", pythonWorker)
	command.Env, command.Stderr = append(os.Environ(), "SNAPWS_SOCKET="+c.socketPath), os.Stderr
	input, inputErr := command.StdinPipe()
	output, err := command.StdoutPipe()
	if err = errors.Join(inputErr, err, command.Start()); err != nil {
		return err
	}
	lines := bufio.NewReader(output)
	err = c.measureRuns("python", 2000, 1, func(workspace, previousPath, previousContent, path, content string) error {
		_, writeErr := fmt.Fprintln(input, workspace, previousPath, previousContent, path, content)
		_, err := lines.ReadString('\n')
		return errors.Join(writeErr, err)
	})
	return errors.Join(err, input.Close(), command.Wait())
}
