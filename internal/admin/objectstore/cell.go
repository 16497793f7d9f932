package objectstore

import (
	"context"
	"fmt"
	"strings"
)

// SelectCell returns the part of store that has the backups of one cell: its top for cell 0, and "cell-N" for the others.
func SelectCell(store Store, cell int) Store {
	if cell == 0 {
		return store
	}
	return prefixedStore{store, fmt.Sprintf("cell-%d/", cell)}
}

type prefixedStore struct {
	store  Store
	prefix string
}

func (p prefixedStore) Put(ctx context.Context, name string, data []byte) error {
	return p.store.Put(ctx, p.prefix+name, data)
}

func (p prefixedStore) Get(ctx context.Context, name string) ([]byte, error) {
	return p.store.Get(ctx, p.prefix+name)
}

func (p prefixedStore) Delete(ctx context.Context, name string) error {
	return p.store.Delete(ctx, p.prefix+name)
}

func (p prefixedStore) List(ctx context.Context, kind string) (map[string]int64, error) {
	listed, err := p.store.List(ctx, p.prefix+kind)
	sizes := make(map[string]int64, len(listed))
	for name, size := range listed {
		sizes[strings.TrimPrefix(name, p.prefix)] = size
	}
	return sizes, err
}
