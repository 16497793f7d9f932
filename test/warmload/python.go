package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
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

// A pythonPool has an interpreter for each concurrent run.
type pythonPool struct {
	socketPath string
	mutex      sync.Mutex
	idle       []*interpreter
}

type interpreter struct {
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
}

// takeInterpreter starts one if none is idle.
func (p *pythonPool) takeInterpreter() (*interpreter, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) > 0 {
		taken := p.idle[0]
		p.idle = p.idle[1:]
		return taken, nil
	}
	command := exec.Command(*pythonPath, "-c", pythonWorker)
	command.Env, command.Stderr = append(os.Environ(), "SNAPWS_SOCKET="+p.socketPath), os.Stderr
	input, inputErr := command.StdinPipe()
	output, err := command.StdoutPipe()
	return &interpreter{command, input, bufio.NewReader(output)}, errors.Join(inputErr, err, command.Start())
}

// run is a runFunction.
func (p *pythonPool) run(workspace, previousPath, previousContent, path, content string) error {
	taken, err := p.takeInterpreter()
	if err != nil {
		return err
	}
	_, writeErr := fmt.Fprintln(taken.input, workspace, previousPath, previousContent, path, content)
	_, err = taken.output.ReadString('\n')
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, taken)
	return errors.Join(writeErr, err)
}

// close ends the interpreters. No run may be in progress.
func (p *pythonPool) close() (err error) {
	for _, idle := range p.idle {
		err = errors.Join(err, idle.input.Close(), idle.command.Wait())
	}
	return err
}
