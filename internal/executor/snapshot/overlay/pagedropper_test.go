package overlay

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDropperStopsPollingUnusedFiles(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "wrapper"))
	require.NoError(t, err)
	dropper, unused := pageDropper{files: []*watchedFile{{file: file}}}, make(chan struct{})
	dropper.start(unused)
	defer dropper.close()
	close(unused)
	<-dropper.done
}
