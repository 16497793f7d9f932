package writeback

import (
	"errors"

	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// NewStateless returns a Writer for a process without mounts or a cache. Its commits are transient, as that of Put is.
func NewStateless(storage Storage, packs Packs, session Session) *Writer {
	return New(storage, packs, noCache{}, session, emptyStore{})
}

type noCache struct{}

func (noCache) AddChunks(id.Workspace, ...chunk.Content) error { return nil }
func (noCache) PauseBackground() (resume func())               { return func() {} }

var errNoStore = errors.New("a stateless writer cannot store the state of a mount")

// emptyStore is a Store that has no mount, and accepts none.
type emptyStore struct{}

func (emptyStore) AddCachedName(*pb.CachedName) error                        { return nil }
func (emptyStore) CheckSpace(int) error                                      { return nil }
func (emptyStore) GetContent(id.Mount, string) ([]byte, error)               { return nil, nil }
func (emptyStore) GetResponse(id.Mount, string) (*pb.CommitResponse, error)  { return nil, nil }
func (emptyStore) ReadSavedPaths(id.Mount) (map[string]*pb.SavedPath, error) { return nil, nil }

func (emptyStore) Add(id.Mount, *pb.LocalMount) error                             { return errNoStore }
func (emptyStore) Apply(id.Mount, mountstore.Update, mountstore.Durability) error { return errNoStore }
func (emptyStore) CopyResponses(_, _ id.Mount) error                              { return errNoStore }
func (emptyStore) GetPendingPage(id.Mount, uint32) ([]*pb.SavedPath, error)       { return nil, errNoStore }
func (emptyStore) SetPendingPage(id.Mount, uint32, []*pb.SavedPath) (int, error) {
	return 0, errNoStore
}
