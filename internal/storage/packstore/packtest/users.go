package packtest

import (
	"errors"
	"sync"
)

var errClosed = errors.New("the test's cluster is closed")

// userGroup counts the handlers and calls that use a cluster's database and directories. They can outlast transport.Serve.
type userGroup struct {
	mutex    sync.Mutex
	isClosed bool
	running  sync.WaitGroup
}

// add returns false after closeAndWait has begun. Otherwise the caller must call running.Done.
func (g *userGroup) add() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isClosed {
		g.running.Add(1)
	}
	return !g.isClosed
}

func (g *userGroup) closeAndWait() {
	g.mutex.Lock()
	g.isClosed = true
	g.mutex.Unlock()
	g.running.Wait()
}
