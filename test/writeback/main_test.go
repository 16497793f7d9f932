package writeback

import (
	"testing"

	"github.com/quillfern/snapws/test/scenario"
)

func TestMain(m *testing.M) { scenario.RunTests(m) }
