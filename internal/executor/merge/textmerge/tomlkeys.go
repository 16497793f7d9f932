package textmerge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// The library's decoder finds each key by a linear search, so a file of maxParsedBytes could take minutes.
// This file uses its parser, and has the decoder's rules for repeated keys.

// tomlKind says how a key was defined.
type tomlKind uint8

const (
	tomlUndefined tomlKind = iota
	tomlValue
	// tomlDottedTable is a part of a dotted key, and tomlImplicitTable of a header, other than the last.
	tomlDottedTable
	tomlImplicitTable
	tomlTable
	// The children of a tomlTableArray are those of its last element.
	tomlTableArray
)

type tomlKey struct {
	kind     tomlKind
	children map[string]*tomlKey
}

// parseTOML counts nothing, since a duplicated key is a syntax error.
func parseTOML(content []byte, _ defectCounts) (err error) {
	var document unstable.Parser
	document.Reset(content)
	root := &tomlKey{}
	for table := root; err == nil && document.NextExpression(); {
		switch expression := document.Expression(); expression.Kind {
		case unstable.Table:
			table, err = root.defineKey(expression, tomlImplicitTable, tomlTable)
		case unstable.ArrayTable:
			table, err = root.defineKey(expression, tomlImplicitTable, tomlTableArray)
		default:
			err = table.addValue(expression)
		}
	}
	return cmp.Or(err, document.Error())
}

// addValue checks a value, or adds a pair of key and value to k. The parser bounds the depth of its recursion.
func (k *tomlKey) addValue(node *unstable.Node) (err error) {
	if node.Kind == unstable.KeyValue {
		if _, err = k.defineKey(node, tomlDottedTable, tomlValue); err != nil {
			return err
		}
		node = node.Value()
	}
	if slices.Contains([]unstable.Kind{unstable.LocalDate, unstable.LocalTime, unstable.LocalDateTime, unstable.DateTime}, node.Kind) {
		return toml.Unmarshal(slices.Concat([]byte("key="), node.Data), new(map[string]any)) // Only the decoder validates these.
	}
	var inlineTable tomlKey
	for children := node.Children(); err == nil && children.Next(); {
		err = inlineTable.addValue(children.Node())
	}
	return err
}

// defineKey defines the last part of the key of node below k as lastKind, and the other parts that are new as parentKind.
func (k *tomlKey) defineKey(node *unstable.Node, parentKind, lastKind tomlKind) (*tomlKey, error) {
	for parts := node.Key(); parts.Next(); {
		name, kind := parts.Node().Data, parentKind
		if parts.IsLast() {
			kind = lastKind
		}
		if k.children == nil {
			k.children = map[string]*tomlKey{}
		}
		if k.children[string(name)] == nil {
			k.children[string(name)] = &tomlKey{}
		}
		switch k = k.children[string(name)]; {
		case k.kind == tomlUndefined, k.kind == tomlImplicitTable && kind == tomlTable:
			k.kind = kind
		case k.kind == tomlTableArray && kind == tomlTableArray:
			k.children = nil
		case k.kind == tomlDottedTable && kind == tomlDottedTable, k.kind != tomlValue && kind == tomlImplicitTable:
		default:
			return nil, fmt.Errorf("key %.100q is already defined", name)
		}
	}
	return k, nil
}
