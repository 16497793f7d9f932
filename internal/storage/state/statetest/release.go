package statetest

import (
	_ "embed"
	"encoding/gob"
	"errors"
	"os"
	"os/exec"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/integration"
	"github.com/quillfern/snapws/test/releasebuild"
)

//go:embed testdata/driver.go
var driverSource string

// releaseMachine is the state machine of an earlier release, in a child process with its own database.
type releaseMachine struct {
	encoder *gob.Encoder
	decoder *gob.Decoder
	// version is the newest format version of the release.
	version format.StateVersion
}

func startReleaseMachine(t testing.TB, commit string, version format.StateVersion) *releaseMachine {
	integration.RequireTag(t) // Building the release needs a full clone, and half a minute on two cores.
	command := exec.Command(releasebuild.BuildProgram(t, commit, driverSource))
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, command.Start()))
	t.Cleanup(func() { require.NoError(t, errors.Join(input.Close(), command.Wait())) })
	return &releaseMachine{gob.NewEncoder(input), gob.NewDecoder(output), version}
}

// apply returns the entry's result, and its writes as the representation of a Pebble batch.
func (m *releaseMachine) apply(t testing.TB, index uint64, membership *pb.Membership, command []byte) (result *pb.Result, writes []byte) {
	encoded, err := proto.Marshal(membership)
	require.NoError(t, err)
	require.NoError(t, m.encoder.Encode(struct {
		Index               uint64
		Membership, Command []byte
	}{index, encoded, command}))
	var response struct{ Result, Writes []byte }
	require.NoError(t, m.decoder.Decode(&response))
	result = &pb.Result{}
	require.NoError(t, proto.Unmarshal(response.Result, result))
	return result, response.Writes
}

// NewAtVersion1 is New for a state that earlier releases write: format.IntermediateRelease applies the commands below format.OldestStateVersion.
// At that version both builds apply each command, and must have equal errors and writes.
func NewAtVersion1(t testing.TB) *Cluster {
	c := newEmpty(t)
	c.release = startReleaseMachine(t, format.IntermediateRelease, format.StateVersion3)
	return c
}

// NewBesidePreviousRelease is NewAtVersion4. Until version 5, format.PreviousRelease applies each command too, and must have equal errors and writes.
func NewBesidePreviousRelease(t testing.TB) *Cluster {
	c := newEmpty(t)
	c.release = startReleaseMachine(t, format.PreviousRelease, format.StateVersion4)
	c.raiseFormatVersion(format.StateVersion4)
	return c
}

// NewAtVersion is NewAtVersion1, followed by the activation of version.
func NewAtVersion(t testing.TB, version format.StateVersion) *Cluster {
	c := NewAtVersion1(t)
	c.raiseFormatVersion(version)
	return c
}

// applyToBatch applies the entry at c.index with the builds that have the rules of the active version.
func (c *Cluster) applyToBatch(batch *pebble.Batch, encoded []byte) *pb.Result {
	command := &pb.Command{}
	if c.release != nil && proto.Unmarshal(encoded, command) == nil && command.GetRaiseFormatVersion().GetVersion() > c.release.version {
		c.release = nil
	}
	var expected *pb.Result
	expectedWrites := &pebble.Batch{}
	if c.release != nil {
		var writes []byte
		expected, writes = c.release.apply(c.T, c.index, c.Membership, encoded)
		require.NoError(c.T, expectedWrites.SetRepr(writes))
	}
	value, err := c.Machine.Apply(batch, c.index, c.Membership, encoded)
	if c.release != nil && errors.Is(err, state.ErrOldEntry) {
		c.Machine = state.NewMachine()
		batch.Reset()
		require.NoError(c.T, batch.Apply(expectedWrites, nil))
		return expected
	}
	require.NoError(c.T, err)
	result := value.(*pb.Result)
	if c.release != nil {
		require.True(c.T, proto.Equal(expected.GetError(), result.GetError()),
			"the release's error is %v, and this build's is %v", expected.GetError(), result.GetError())
		require.Equal(c.T, decodeWrites(c.T, expectedWrites), decodeWrites(c.T, batch), "the writes of the release and of this build for %v", command)
	}
	return result
}

// decodeWrites returns the last operation of batch on each key.
func decodeWrites(t testing.TB, batch *pebble.Batch) map[string]string {
	writes := map[string]string{}
	for reader := batch.Reader(); ; {
		kind, key, value, ok, err := reader.Next()
		require.NoError(t, err)
		if !ok {
			return writes
		}
		writes[string(key)] = kind.String() + " " + string(value)
	}
}
