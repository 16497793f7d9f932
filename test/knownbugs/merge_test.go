package knownbugs

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

// One side removes the duplicate of "old", so the merge has no more duplicates than the other side.
func TestMergeDuplicatesAKeyWhileAnotherDuplicateIsRemoved(t *testing.T) {
	const layout = "{\n%s\"old\": 2,\n\"a\": 0,\n%s\"b\": 0,\n\"c\": 0,\n%s\"d\": 0\n}\n"
	const duplicate, addition = "\"old\": 1,\n", "\"new\": %d,\n"
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"settings.json": fmt.Sprintf(layout, duplicate, "", "")})
	directory, upstream := f.mountWorkspace("ws"), f.mountWorkspace("ws")
	f.writeFile(upstream, "settings.json", fmt.Sprintf(layout, duplicate, "", fmt.Sprintf(addition, 1)))
	f.commitMount(upstream)
	f.writeFile(directory, "settings.json", fmt.Sprintf(layout, "", fmt.Sprintf(addition, 2), ""))
	expectedfailure.Run(t, "merged-yaml-does-not-load", `^the merged file has the key "new" 2 times`, func() error {
		if _, err := f.client.Commit(t.Context(), directory, client.CommitOptions{Merge: client.MergeText}); errors.Is(err, client.ErrConflict) {
			return nil
		} else if err != nil {
			return err
		}
		return fmt.Errorf(`the merged file has the key "new" %d times`, strings.Count(f.readHeadFile("ws", "settings.json"), `"new"`))
	})
}
