package backends

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/internal/executor/snapshot"
)

// BenchmarkSizeLimit compares what a run does with and without the pool.
func BenchmarkSizeLimit(b *testing.B) {
	for _, variant := range []string{variantUnlimited, variantOverlay} {
		b.Run(variant+"/writes", func(b *testing.B) {
			f, times := newFixture(b, variant), stepTimes{}
			base := f.createBase("head -c 64M /dev/urandom >large")
			for b.Loop() {
				mount := f.mount(base)
				times.measure("copy-up-64MB", func() { f.runScript(mount.Target, "echo >>large") })
				times.measure("100-fsyncs", func() { f.runScript(mount.Target, "dd if=/dev/zero of=log bs=4k count=100 oflag=dsync") })
				times.measure("write-512MB", func() { f.runScript(mount.Target, "dd if=/dev/zero of=zeros bs=1M count=512") })
				times.measure("sync-512MB", func() { f.runScript(mount.Target, "sync zeros; rm zeros") })
				times.measure("install-50k", func() { require.NoError(b, tree.Generate(mount.Target+"/new", tree.NewSpec(1, 50_000, 200_000_000))) })
				times.measure("capture-50k", func() { f.capture(mount) })
				require.NoError(b, mount.Unmount(b.Context(), nil))
			}
			times.report(b)
		})
		for _, mountCount := range []int{150, 1500} {
			b.Run(fmt.Sprint(variant, "/burst-", mountCount), func(b *testing.B) {
				f, times := newFixture(b, variant), stepTimes{}
				base, mounts := f.createBase("seq 1000 >file"), make([]snapshot.Mount, mountCount)
				forEachMount := func(function func(index int) error) {
					var group errgroup.Group
					group.SetLimit(32)
					for index := range mounts {
						group.Go(func() error { return function(index) })
					}
					require.NoError(b, group.Wait())
				}
				f.mount(base)
				for b.Loop() {
					time.Sleep(100 * time.Millisecond)
					times.measure("mount-all", func() {
						forEachMount(func(index int) (err error) {
							spec := f.newSpec(base)
							if mounts[index], err = f.backend.Mount(b.Context(), spec); err != nil {
								return err
							}
							return os.WriteFile(spec.Target+"/new", []byte("new"), 0o644)
						})
					})
					times.measure("unmount-all", func() { forEachMount(func(index int) error { return mounts[index].Unmount(b.Context(), nil) }) })
				}
				times.report(b)
			})
		}
	}
}
