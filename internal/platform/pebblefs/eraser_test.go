package pebblefs

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

var marker = []byte("the value that must leave every file")

func listMarkedFiles(t *testing.T, directory string) (names []string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		if data, _ := os.ReadFile(filepath.Join(directory, entry.Name())); bytes.Contains(data, marker) {
			names = append(names, entry.Name())
		}
	}
	return names
}

func TestEraserRemovesADeletedValueFromEveryFile(t *testing.T) {
	compact := func(t *testing.T, database *pebble.DB) {
		require.NoError(t, database.Compact(t.Context(), []byte("a"), []byte("z"), false))
	}
	// Each case runs between the write and the erasure, calls deleteValue, and may return what is released during the erasure.
	for name, prepare := range map[string]func(t *testing.T, database *pebble.DB, deleteValue func()) (release func() error){
		"in the log": func(_ *testing.T, _ *pebble.DB, deleteValue func()) func() error {
			deleteValue()
			return nil
		},
		"in recycled logs": func(t *testing.T, database *pebble.DB, deleteValue func()) func() error {
			deleteValue()
			for range 5 {
				require.NoError(t, database.Set([]byte("other"), nil, pebble.Sync))
				require.NoError(t, database.Flush())
			}
			return nil
		},
		"beside its tombstone in the last level": func(t *testing.T, database *pebble.DB, deleteValue func()) func() error {
			snapshot := database.NewSnapshot()
			deleteValue()
			compact(t, database)
			return snapshot.Close
		},
		"in a table that an iterator uses": func(t *testing.T, database *pebble.DB, deleteValue func()) func() error {
			compact(t, database)
			iterator, err := database.NewIter(nil)
			require.NoError(t, err)
			deleteValue()
			return iterator.Close
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			eraser := NewEraser(PrefillLogs(vfs.Default), directory)
			options := &pebble.Options{FS: eraser, FormatMajorVersion: pebble.FormatTableFormatV6, MemTableStopWritesThreshold: 32}
			options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
			database, err := pebble.Open(directory, options)
			require.NoError(t, err)
			for index := range 1000 {
				require.NoError(t, database.Set(fmt.Append(nil, "key", index), make([]byte, 100), pebble.NoSync))
			}
			require.NoError(t, database.Set([]byte("key5x"), marker, pebble.Sync))
			release := prepare(t, database, func() { require.NoError(t, database.Delete([]byte("key5x"), pebble.Sync)) })
			require.NotEmpty(t, listMarkedFiles(t, directory))

			erased := make(chan error)
			go func() { erased <- eraser.EraseDeleted(t.Context(), database, [][2][]byte{{[]byte("k"), []byte("l")}}) }()
			if release != nil {
				select {
				case err := <-erased:
					require.Fail(t, "the erasure did not wait for the reader", "error: %v", err)
				case <-time.After(5 * erasurePollInterval):
					require.NoError(t, release())
				}
			}
			require.NoError(t, <-erased)
			require.Empty(t, listMarkedFiles(t, directory))

			for range 3 { // The recycler still lists the removed logs.
				require.NoError(t, database.Flush())
				require.NoError(t, database.Set([]byte("later"), []byte("value"), pebble.Sync))
			}
			require.NoError(t, database.Close())
			database, err = pebble.Open(directory, options)
			require.NoError(t, err)
			for _, key := range []string{"key0", "key999", "later"} {
				_, closer, err := database.Get([]byte(key))
				require.NoError(t, err, key)
				require.NoError(t, closer.Close())
			}
			require.NoError(t, database.Close())
		})
	}
}
