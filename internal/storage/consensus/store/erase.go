package store

import (
	"context"
	"errors"
	"os"
)

// EraseState removes the deleted values of keyRanges from the state's files, and makes the state durable.
func (s *Store) EraseState(ctx context.Context, keyRanges [][2][]byte) error {
	return s.stateEraser.EraseDeleted(ctx, s.state, keyRanges)
}

// IsTruncated reports whether the log has no entry up to index, and no download is on the disk.
func (s *Store) IsTruncated(index uint64) (bool, error) {
	state, err := s.ReadLogState()
	_, downloadErr := s.fs.Stat(s.getDownloadPath(""))
	return state.GetCompacted().GetIndex() >= index && errors.Is(downloadErr, os.ErrNotExist), err
}

// EraseLog removes the truncated entries up to index from the log's files, and the databases that were moved aside.
func (s *Store) EraseLog(ctx context.Context, index uint64) error {
	if err := s.fs.RemoveAll(s.fs.PathJoin(s.fs.PathDir(s.directory), quarantineName)); err != nil {
		return err
	}
	return s.logEraser.EraseDeleted(ctx, s.log, [][2][]byte{{encodeEntryKey(0), encodeEntryKey(index + 1)}})
}
