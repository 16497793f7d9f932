package textmerge

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/quillfern/snapws/test/expectedfailure"
)

func TestMergeJSONDropsAContradictoryReordering(t *testing.T) {
	merged, err := MergeJSON([]byte(`{"a":1,"b":2,"c":3}`), []byte(`{"b":2,"a":1,"c":3}`), []byte(`{"a":1,"c":3,"b":2}`))
	expectedfailure.Run(t, "json-merge-drops-a-contradictory-reordering", `^the merge reverses`, func() error {
		// Our reordering, theirs, and the pair that both sides kept.
		for _, pair := range []string{"ba", "cb", "ac"} {
			if err == nil && bytes.IndexByte(merged, pair[0]) > bytes.IndexByte(merged, pair[1]) {
				return fmt.Errorf("the merge reverses the keys %q: %s", pair, merged)
			}
		}
		return nil
	})
}
