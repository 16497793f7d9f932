package pack

import "github.com/quillfern/snapws/internal/format/chunk"

// FilterChunks returns a pack with the same ID that has the chunks of data which isKept selects, or no data if it selects none.
func FilterChunks(layout Layout, data []byte, isKept func(chunk.Hash) bool) (Layout, []byte, error) {
	builder := NewBuilder(nil)
	var refs []chunk.Ref
	var frame []byte
	flushFrame := func() {
		builder.AddFrame(refs, chunk.Encode(nil, frame))
		refs, frame = nil, frame[:0]
	}
	err := Walk(layout, data, func(ref chunk.Ref, content []byte) error {
		if isKept(ref.Hash) {
			if len(frame)+len(content) > chunk.MaxSize {
				flushFrame()
			}
			refs, frame = append(refs, ref), append(frame, content...)
		}
		return nil
	})
	if err != nil || len(refs) == 0 {
		return Layout{}, nil, err
	}
	flushFrame()
	layout, data = builder.finishAs(layout.PackID)
	return layout, data, nil
}
