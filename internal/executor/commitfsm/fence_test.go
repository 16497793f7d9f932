package commitfsm

import (
	"slices"
	"strings"
	"testing"

	"github.com/quillfern/snapws/internal/apierror"
)

// TestFenceIsLiftedOnlyByAllOfItsFlags covers every sequence of three causes, with every combination of flags.
func TestFenceIsLiftedOnlyByAllOfItsFlags(t *testing.T) {
	reasons := []apierror.Code{apierror.HistoryLost, apierror.BaseDamaged, apierror.Superseded, "later_reason"}
	for sequence := range 4 * 4 * 4 {
		causes := []apierror.Code{reasons[sequence%4], reasons[sequence/4%4], reasons[sequence/16]}
		fence := Fence{}.Add(causes[0]).Add(causes[1]).Add(causes[2])
		for flags := range 8 {
			request := FenceRequest{IsToFork: flags&1 != 0, AcceptsSuperseded: flags&2 != 0, AcceptsTornFiles: flags&4 != 0}
			isAccepted := map[apierror.Code]bool{apierror.Superseded: request.AcceptsSuperseded, apierror.BaseDamaged: request.AcceptsTornFiles}
			refusalIndex := slices.IndexFunc(reasons, func(reason apierror.Code) bool { return slices.Contains(causes, reason) && !isAccepted[reason] })
			expected := slices.Clone(fence)
			actual, err := fence.Pass(request, "/mount")
			if !request.IsToFork && refusalIndex >= 0 {
				if !apierror.HasCode(err, reasons[refusalIndex]) {
					t.Errorf("%v with %+v: error %v, expected code %s", causes, request, err, reasons[refusalIndex])
				}
			} else if err != nil {
				t.Errorf("%v with %+v: %v", causes, request, err)
			} else if !request.IsToFork {
				expected = nil
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("%v with %+v: fence %v, expected %v", causes, request, actual, expected)
			}
		}
	}
}

func TestFenceErrorNamesOnlyFlagsThatWork(t *testing.T) {
	for reasons, expected := range map[string]string{
		"superseded":              "--to-fork --discard --accept-superseded",
		"base_damaged":            "--to-fork --discard --accept-torn-files",
		"base_damaged superseded": "--to-fork --discard --accept-superseded --accept-torn-files",
		"superseded history_lost": "--to-fork --discard",
	} {
		message := Fence(strings.Fields(reasons)).NewError("/mount").Error()
		for _, flag := range []string{"--to-fork", "--discard", "--accept-superseded", "--accept-torn-files"} {
			if strings.Contains(message, flag) != strings.Contains(expected, flag) {
				t.Errorf("the error for %q is %q, expected exactly the flags %s", reasons, message, expected)
			}
		}
	}
}
