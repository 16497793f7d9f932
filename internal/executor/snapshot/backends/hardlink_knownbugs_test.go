package backends

import (
	"os"
	"testing"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/test/expectedfailure"
)

func TestExternalHardLinkInADetachedMountKeepsCopyBusy(t *testing.T) {
	requireMountNamespaces(t)
	f := newFixture(t, variantCopy)
	mount := f.mount(f.createBase(""))
	// Other tests cannot copy the bind mount of a private namespace into theirs.
	command := newScriptCommand("/", `ln $OTHER/cached $TARGET/linked
		exec unshare --mount sh -ec 'mount --bind $OTHER $OTHER; exec 3<$OTHER/cached; umount --lazy $OTHER; echo; cat'`)
	command.Env = append(os.Environ(), "TARGET="+mount.Target, "OTHER="+f.createSource("echo 1 > cached"))
	f.startProcess(command)
	expectedfailure.Run(t, "detached-hard-link-makes-a-copy-busy", `is in use`, func() error {
		err := mount.Unmount(t.Context(), nil)
		if err != nil {
			f.requireCode(err, apierror.Busy)
		}
		return err
	})
}
