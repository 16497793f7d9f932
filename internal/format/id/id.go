// Package id defines the random identifiers of the system. Nothing is cached by
// name, because a name can be reused and an ID cannot.
package id

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
)

// Size is the length of every ID in bytes.
const Size = 16

// ID is a random identifier. Kind only keeps different identifiers distinct at compile time.
type ID[Kind any] [Size]byte

type (
	workspace   struct{}
	mount       struct{}
	stage       struct{}
	request     struct{}
	reservation struct{}
	pack        struct{}
	layout      struct{}
	segment     struct{}
)

// The kinds of ID.
type (
	Workspace   = ID[workspace]
	Mount       = ID[mount]
	Stage       = ID[stage]
	Request     = ID[request]
	Reservation = ID[reservation]
	Pack        = ID[pack]
	Layout      = ID[layout]
	Segment     = ID[segment]
)

// New returns a random ID, as in New[id.Mount]().
func New[T ~[Size]byte]() T {
	var value [Size]byte
	_, _ = rand.Read(value[:]) // crypto/rand.Read never fails.
	return T(value)
}

// FromBytes converts the wire form of an ID.
func FromBytes[T ~[Size]byte](data []byte) (T, error) {
	if len(data) != Size {
		return T{}, fmt.Errorf("ID has %d bytes, expected %d", len(data), Size)
	}
	return T(data), nil
}

// Parse converts the result of String.
func Parse[T ~[Size]byte](text string) (T, error) {
	data, err := hex.DecodeString(text)
	if err != nil {
		return T{}, fmt.Errorf("parse ID %q: %w", text, err)
	}
	return FromBytes[T](data)
}

// Bytes returns the wire form of the ID.
func (id ID[Kind]) Bytes() []byte { return id[:] }

// IsZero reports whether the ID is unset.
func (id ID[Kind]) IsZero() bool { return id == ID[Kind]{} }

func (id ID[Kind]) String() string { return hex.EncodeToString(id[:]) }
