// Package overload counts the work that backlogs and the largest requests cause.
package overload

import (
	"testing"

	"github.com/quillfern/snapws/test/scenario"
)

func TestMain(m *testing.M) { scenario.RunTests(m) }
