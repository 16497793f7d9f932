// The driver is compiled within the source of a release. It applies entries with that release's state machine, and returns their writes.
package main

import (
	"encoding/gob"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, Logger: quietLogger{pebble.DefaultLogger}})
	checkError(err)
	machine, decoder, encoder := state.NewMachine(), gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	for {
		var entry struct {
			Index               uint64
			Membership, Command []byte
		}
		if decoder.Decode(&entry) != nil {
			return
		}
		batch, membership := db.NewIndexedBatch(), &pb.Membership{}
		checkError(proto.Unmarshal(entry.Membership, membership))
		result, err := machine.Apply(batch, entry.Index, membership, entry.Command)
		checkError(err)
		encoded, err := proto.Marshal(result.(*pb.Result))
		checkError(err)
		checkError(encoder.Encode(struct{ Result, Writes []byte }{encoded, batch.Repr()}))
		checkError(batch.Commit(pebble.NoSync))
	}
}
