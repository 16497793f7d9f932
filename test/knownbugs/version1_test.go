package knownbugs

import (
	"errors"
	"testing"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/test/expectedfailure"
)

func TestVersion1DeletesADirectoryThatAnotherCommitCreated(t *testing.T) {
	cluster := statetest.NewAtVersion1(t)
	cluster.Create("ws", "file=content")
	first, second := cluster.Open("ws", 0), cluster.Open("ws", 0)
	cluster.Accept(first.NewCommit(statetest.NewDelta("queue/")))
	cluster.Accept(second.NewCommit(statetest.NewDelta("queue/")))
	deletion := statetest.NewDelta("-queue")
	deletion.Changes[0].BaseGeneration = 2
	expectedfailure.Run(t, "release-bugs-during-an-upgrade", `^the deletion was accepted`, func() error {
		_, err := cluster.Submit(t.Context(), first.NewCommit(deletion))
		if err == nil {
			return errors.New("the deletion was accepted, although generation 3 also created the directory")
		} else if apierror.HasCode(err, apierror.Conflict) {
			return nil
		}
		return err
	})
}
