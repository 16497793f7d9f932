package packclient

import (
	"sync"
	"weak"

	"github.com/quillfern/snapws/internal/format/pack"
)

// packBuffers reuses the buffers of full packs until the next garbage collection. A sync.Pool
// would keep one for each processor, which is 1 GiB on 32 of them.
type packBuffers struct {
	mutex sync.Mutex
	free  []weak.Pointer[[pack.MaxSize]byte]
}

func (b *packBuffers) getBuffer(size int) []byte {
	b.mutex.Lock()
	for size == pack.MaxSize && len(b.free) > 0 {
		buffer := b.free[len(b.free)-1].Value()
		if b.free = b.free[:len(b.free)-1]; buffer != nil {
			b.mutex.Unlock()
			return buffer[:]
		}
	}
	b.mutex.Unlock()
	return make([]byte, size)
}

func (b *packBuffers) putBuffer(buffer []byte) {
	if len(buffer) == pack.MaxSize {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.free = append(b.free, weak.Make((*[pack.MaxSize]byte)(buffer)))
	}
}
