package textmerge

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/quillfern/snapws/internal/platform/lazyregexp"
)

const (
	// valueNamePrefix separates the names of values from those of strings.
	valueNamePrefix = "!!value "
	// maxIntegerBytes is YAML's limit for an implicit key. It bounds the time of parsing an integer, which is quadratic.
	maxIntegerBytes = 1024
)

func countDuplicatedYAMLNames(node *yaml.Node, isAnchor map[string]bool, digests yamlDigests, defects defectCounts) {
	if isAnchor[node.Anchor] {
		defects["&"+node.Anchor]++
	}
	isAnchor[node.Anchor] = node.Anchor != ""
	keys := map[string]bool{}
	for index, child := range node.Content {
		if node.Kind == yaml.MappingNode && index%2 == 0 {
			for _, name := range listYAMLKeyNames(child, digests) {
				if keys[name] {
					defects[name]++
				}
				keys[name] = true
			}
		}
		countDuplicatedYAMLNames(child, isAnchor, digests, defects)
	}
}

// yaml11Boolean matches the plain scalars that are strings in YAML 1.2 and booleans for PyYAML.
var yaml11Boolean = lazyregexp.New(`^(yes|Yes|YES|no|No|NO|on|On|ON|off|Off|OFF)$`)

// listYAMLKeyNames returns the names by which loaders compare a key: a scalar's text, and last its value unless that is a string.
func listYAMLKeyNames(key *yaml.Node, digests yamlDigests) []string {
	if key = cmp.Or(key.Alias, key); key.Kind != yaml.ScalarNode {
		return []string{valueNamePrefix + digests.computeDigest(key)}
	}
	var value any
	switch tag := key.ShortTag(); {
	case key.Style == 0 && yaml11Boolean.Get().MatchString(key.Value):
		value = slices.Contains([]string{"yes", "on"}, strings.ToLower(key.Value))
	case (key.Style == 0 || tag == "!!int") && len(key.Value) <= maxIntegerBytes && yaml11Integer.Get().MatchString(key.Value):
		value = parseYAML11Integer(key.Value)
	// The parser rounds an integer beyond 64 bits to a float, so different ones would be equal.
	case tag == "!!str", tag == "!!float" && !strings.ContainsAny(key.Value, ".eE"), key.Decode(&value) != nil:
		return []string{key.Value}
	}
	switch value { // Python compares booleans and the negative zero as numbers.
	case true:
		value = 1
	case false, 0.0:
		value = 0
	}
	if number, ok := value.(float64); ok {
		if rational := new(big.Rat).SetFloat64(number); rational != nil {
			value = rational.RatString() // An integral float equals that integer.
		}
	}
	if timestamp, ok := value.(time.Time); ok {
		value = timestamp.UTC()
	}
	return []string{key.Value, fmt.Sprint(valueNamePrefix, value)}
}

// yaml11Integer matches the integers of PyYAML, which have any size and can be in base 60.
var yaml11Integer = lazyregexp.New(`^[-+]?(0b_*[01][01_]*|0x_*[\da-fA-F][\da-fA-F_]*|0[0-7_]*|[1-9][\d_]*(:[0-5]?\d)*)$`)

// parseYAML11Integer returns the value of text, which must match yaml11Integer.
func parseYAML11Integer(text string) *big.Int {
	fields := strings.Split(strings.ReplaceAll(strings.TrimLeft(text, "+-"), "_", ""), ":")
	value, _ := new(big.Int).SetString(fields[0], 0)
	for _, field := range fields[1:] {
		digit, _ := new(big.Int).SetString(field, 10)
		value.Add(value.Mul(value, big.NewInt(60)), digit)
	}
	if text[0] == '-' {
		value.Neg(value)
	}
	return value
}

// yamlDigests caches the digests of one document's nodes, because aliases can form cycles and expand exponentially.
type yamlDigests map[*yaml.Node]string

// computeDigest returns equal digests for nodes with equal values.
func (digests yamlDigests) computeDigest(node *yaml.Node) string {
	node = cmp.Or(node.Alias, node)
	if digest, isVisited := digests[node]; isVisited {
		return digest
	}
	digests[node] = "cycle"
	var parts []string
	switch node.Kind { //nolint:exhaustive // The remaining kind in a key is a sequence.
	case yaml.ScalarNode:
		names := listYAMLKeyNames(node, digests)
		parts = names[len(names)-1:]
	case yaml.MappingNode:
		for pair := range slices.Chunk(node.Content, 2) {
			parts = append(parts, digests.computeDigest(pair[0])+digests.computeDigest(pair[1]))
		}
		slices.Sort(parts)
	default:
		for _, child := range node.Content {
			parts = append(parts, digests.computeDigest(child))
		}
	}
	digests[node] = fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, node.Kind, parts)))
	return digests[node]
}
