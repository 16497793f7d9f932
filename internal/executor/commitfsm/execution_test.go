package commitfsm

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

func TestExecutionAndItsFence(t *testing.T) {
	superseded, lost := Fence{string(apierror.Superseded)}, Fence{string(apierror.HistoryLost)}
	rejected, expired := Executed{Err: apierror.New(apierror.Superseded, "")}, Executed{Err: apierror.New(apierror.BaseExpired, "")}
	execute, query := Execute{}, ReadFence{MustQueryEpoch: true}
	for name, c := range map[string]struct {
		acceptsSuperseded bool
		events            []Event
		// expected has the effect after each event but the last, which gives a Reply with code.
		expected []Effect
		code     apierror.Code
	}{
		"a fence refuses": {false, []Event{FenceRead{Fence: superseded}}, nil, apierror.Superseded},
		"two reasons":     {true, []Event{FenceRead{Fence: lost.Add(apierror.Superseded)}}, nil, apierror.HistoryLost},
		"a failed lift":   {true, []Event{FenceRead{Fence: superseded}, FenceStored{io.EOF}}, []Effect{StoreFence{}}, apierror.Internal},
		"a rejection":     {false, []Event{FenceRead{}, rejected, FenceStored{io.EOF}}, []Effect{execute, StoreFence{superseded}}, apierror.Superseded},
		"no loss":         {false, []Event{FenceRead{}, expired, FenceRead{}}, []Effect{execute, query}, apierror.BaseExpired},
		"a loss":          {false, []Event{FenceRead{}, expired, FenceRead{Fence: lost, HasNewEpoch: true}}, []Effect{execute, query}, apierror.HistoryLost},
		"an acceptance is repeated": {
			true, []Event{FenceRead{}, rejected, Executed{Err: io.EOF}}, []Effect{Execute{AcceptsSuperseded: true}, Execute{AcceptsSuperseded: true}}, apierror.Internal,
		},
		"a restored pin is tried once": {
			false, []Event{FenceRead{}, expired, FenceRead{HasNewEpoch: true}, expired}, []Effect{execute, query, execute}, apierror.BaseExpired,
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := Step(State{}, Call{Request: &pb.CommitRequest{AcceptSuperseded: c.acceptsSuperseded}})
			s, effects := Step(s, Inspected{})
			require.Equal(t, ReadFence{}, effects[len(effects)-1])
			for index, event := range c.events {
				s, effects = Step(s, event)
				actual := effects[len(effects)-1]
				if execution, isExecution := actual.(Execute); isExecution {
					actual = Execute{AcceptsSuperseded: execution.AcceptsSuperseded}
				}
				if index < len(c.expected) {
					require.Equal(t, c.expected[index], actual)
				} else {
					require.Equal(t, c.code, apierror.From(actual.(Reply).Err).Code)
				}
			}
		})
	}
}
