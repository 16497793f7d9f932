//go:build integration

package isolation

import (
	"archive/tar"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/test/testcluster"
)

func readModes(t *testing.T, archive string) map[string]int64 {
	modes := map[string]int64{}
	for reader := tar.NewReader(strings.NewReader(archive)); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return modes
		}
		require.NoError(t, err)
		modes[header.Name] = header.Mode
	}
}

func TestExport(t *testing.T) {
	t.Parallel()
	runSubtests(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1}, map[string]func(*testing.T, *fixture){
		"clears set-ID bits of files": func(t *testing.T, f *fixture) {
			f.runScript(`mkdir -p source/shared; touch source/program; chmod 6755 source/program; chmod 2775 source/shared; snapws create $WS --from source`)
			require.Equal(t, map[string]int64{"program": 0o755, "shared/": 0o2775}, readModes(t, f.runScript(`snapws export $WS`)))
			require.Equal(t, map[string]int64{"program": 0o6755, "shared/": 0o2775}, readModes(t, f.runScript(`snapws export $WS --preserve-setuid`)))
		},
		"GNU tar extracts read-only directories": func(t *testing.T, f *fixture) {
			f.runScript(`mkdir -p source/m/d; touch source/m/d/a.go source/m/d.go source/m-n; chmod 555 source/m/d source/m; snapws create $WS --from source
				snapws export $WS | $AS_USER sh -c 'mkdir copy && tar -x -C copy'; diff -r source copy`)
			require.Equal(t, "m/\nm/d/\nm/d/a.go\nm/d.go\nm-n\n", f.runScript(`snapws export $WS | tar -t`))
		},
		"names that are not UTF-8": func(_ *testing.T, f *fixture) {
			f.runScript(`name=$(printf 'a\377'); mkdir -p source/$name; echo 1 >source/$name/$name$(seq -s '' 80); ln -s $name source/link
				snapws create $WS --from source; snapws export $WS >archive
				for program in bsdtar tar; do mkdir $program; LC_ALL=C.UTF-8 $program -xf archive -C $program; diff -r source $program; done`)
		},
		"writes through a FIFO": func(_ *testing.T, f *fixture) {
			f.runScript(`snapws create $WS; snapws export $WS >expected; mkfifo fifo; timeout 120 cat fifo >actual &
				snapws export $WS --output fifo; test -p fifo; wait $!; cmp expected actual`)
		},
		"writes through a symbolic link": func(_ *testing.T, f *fixture) {
			f.runScript(`snapws create $WS; snapws export $WS >expected; seq 10000 | tee old >target; ln -s target link; ln -s /proc/self/fd/1 stdout
				fails snapws export absent --output link; cmp old target
				snapws export $WS --output link; test -L link; cmp expected target
				snapws export $WS --output stdout >actual; cmp expected actual`)
		},
		"writes through a device": func(t *testing.T, f *fixture) {
			testcluster.RequirePrivilege(t)
			f.runScript(`mkdir devices; mount -t tmpfs tmpfs devices`)
			require.NoError(t, unix.Mknod(filepath.Join(f.directory, "devices/null"), unix.S_IFCHR|0o600, int(unix.Mkdev(1, 3))))
			f.runScript(`snapws create $WS; snapws export $WS --output devices/null; test -c devices/null`)
		},
	})
}

func TestImport(t *testing.T) {
	t.Parallel()
	runSubtests(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1}, map[string]func(*testing.T, *fixture){
		"reads the caller's directory": func(t *testing.T, f *fixture) {
			testcluster.RequirePrivilege(t)
			f.runScript(`mkdir -p sources/whole sources/part/inner; touch sources/whole/executor sources/part/inner/executor; ln -s $TOP/sources/whole link
				unshare --mount sh -ec 'for path in whole part/inner; do mount -t tmpfs tmpfs sources/$path; touch sources/$path/caller; done
					snapws create $WS --from link; snapws import sources --prefix $WS-'`)
			require.Equal(t, "caller\ncaller\ninner/\ninner/caller\n", f.runScript(`for name in $WS $WS-whole $WS-part; do snapws export $name | tar -t; done`))
		},
		"reports each source": func(t *testing.T, f *fixture) {
			f.runScript(`for name in changed same used; do mkdir -p sources/$name; echo 1 >sources/$name/file; done
				git init -q sources/same; git -C sources/same add file; touch -d tomorrow sources/same/.git/index sources/same/.git/index.lock
				snapws import sources --prefix $WS-
				snapws mount $WS-used mount; touch mount/later; snapws commit mount; touch -d 2020-01-01 sources/same/file sources/notes`)
			require.Regexp(t, `identical +\S+-changed\s+ignored +\S+-notes\s+identical +\S+-same\s+skipped +.git/index.lock .*\s+identical +\S+-used`,
				f.runScript(`snapws import sources --prefix $WS-`))
			output := f.runScript(`echo 2 >sources/changed/file; mkdir sources/new sources/unrelated; touch sources/unrelated/file; snapws create $WS-unrelated
				snapws import sources --prefix $WS- --json || echo "exit $?"`)
			require.Regexp(t, `(?s)"ok": ?false.*"different".*"created".*"ignored".*"identical".*"different".*"identical".*exit 1\n$`, output)
		},
	})
}
