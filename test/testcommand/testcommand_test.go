package testcommand

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

type recordingTest struct {
	testing.TB
	isFailed bool
	log      string
}

func (r *recordingTest) Failed() bool { return r.isFailed }

func (r *recordingTest) Logf(format string, arguments ...any) {
	r.log += fmt.Sprintf(format, arguments...)
}

func TestOnlyAFailedTestLogsStandardError(t *testing.T) {
	for isFailed, expected := range map[bool]string{false: "", true: "standard error of /bin/sh -c echo cause >&2:\ncause\n"} {
		test := &recordingTest{isFailed: isFailed}
		t.Run(fmt.Sprint(isFailed), func(t *testing.T) {
			test.TB = t
			require.NoError(t, LogErrors(test, exec.Command("/bin/sh", "-c", "echo cause >&2")).Run())
		})
		require.Equal(t, expected, test.log)
	}
}
