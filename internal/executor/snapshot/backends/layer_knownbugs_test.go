package backends

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/test/expectedfailure"
)

func TestCopyIsUnmountedUnderALayerThatWasNamedFromInsideIt(t *testing.T) {
	requireMountNamespaces(t)
	f := newFixture(t, variantCopy)
	mount := f.mount(f.createBase("mkdir layer; echo 1 > layer/base"))
	command := exec.Command("unshare", "--mount", "sh", "-ec", "cd $TARGET; mount -t overlay -o lowerdir=$EMPTY:layer overlay $OTHER; cd /; echo; cat")
	command.Env = append(os.Environ(), "TARGET="+mount.Target, "OTHER="+f.createSource(""), "EMPTY="+f.createSource(""))
	f.startProcess(command)
	expectedfailure.Run(t, "unmount-misses-a-relative-layer", `^the unmount succeeded`, func() error {
		err := mount.Unmount(t.Context(), nil)
		if err == nil {
			return errors.New("the unmount succeeded under an overlay that has the copy as a layer")
		}
		f.requireCode(err, apierror.Busy)
		return nil
	})
}
