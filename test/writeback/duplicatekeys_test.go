package writeback

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// One side removes the duplicate of "old", so the merge has no more duplicates than the other side.
func TestMergeRefusesANewDuplicateBesideARemovedOne(t *testing.T) {
	t.Parallel()
	const script = "echo '{\n%s\"old\": 2,\n\"a\": 0,\n%s\"b\": 0,\n\"c\": 0,\n%s\"d\": 0\n}' > settings.json"
	const duplicate, addition = "\"old\": 1,\n", "\"new\": %d,\n"
	w := newWorkspace(t, testcluster.Start(t, testcluster.Config{StorageCount: 1}), fmt.Sprintf(script, duplicate, "", ""))
	r := w.mount(0, fmt.Sprintf(script, "", fmt.Sprintf(addition, 2), ""))
	w.change(fmt.Sprintf(script, duplicate, "", fmt.Sprintf(addition, 1)))
	require.Contains(t, r.failCommit(text, client.ErrConflict).Message, "a duplicated key")
}
