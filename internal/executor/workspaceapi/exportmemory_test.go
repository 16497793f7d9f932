package workspaceapi

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
)

func TestPrefixGetsAShareOfTheExports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := newExportMemory()
		admitExport := func(prefix string) *exportWindows {
			windows, err := memory.admitExport(WithScope(t.Context(), Scope{MountID: prefix}))
			require.NoError(t, err)
			return windows
		}
		var stalled []*exportWindows
		for range memory.maxExportCount / prefixShareDivisor {
			stalled = append(stalled, admitExport("acme/"))
		}
		_, err := memory.admitExport(WithScope(t.Context(), Scope{MountID: "acme/"}))
		require.True(t, apierror.HasCode(err, apierror.Busy), "%v", err)
		admitExport("other/").close()
		admitExport("").close()

		time.AfterFunc(maxExportWait/2, stalled[0].close)
		stalled[0] = admitExport("acme/")
		for _, windows := range stalled {
			windows.close()
		}
		require.Zero(t, memory.exports.CountKeys())
	})
}
