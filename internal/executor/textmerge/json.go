package textmerge

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"
)

const (
	jsonWhitespace = " \t\r\n"
	// maxJSONDepth bounds the nesting of the objects that both sides changed, since each level scans its content again.
	maxJSONDepth = 64
)

// MergeJSON merges objects recursively by key. Any other value, an array included, conflicts if both sides changed it,
// also in the same way. Unchanged values keep their bytes. An empty base means that both sides created the file.
func MergeJSON(base, ours, theirs []byte) ([]byte, error) {
	var values [3]string
	for index, content := range [][]byte{base, ours, theirs} {
		values[index] = strings.Trim(string(trimByteOrderMark(content)), jsonWhitespace)
		if isAbsentBase := index == 0 && values[index] == ""; !isAbsentBase {
			if err := json.Unmarshal([]byte(values[index]), new(json.RawMessage)); err != nil {
				return nil, fmt.Errorf("%s is not valid JSON: %w", []string{"the common ancestor", "this version", "upstream's version"}[index], err)
			}
		}
	}
	merged, err := mergeJSONValues(nil, values[0], values[1], values[2])
	if err != nil {
		return nil, err
	}
	prefix, suffix, _ := strings.Cut(string(theirs), values[2])
	return []byte(prefix + merged + suffix), nil
}

// mergeJSONValues merges the values under keyPath. Each is valid JSON, or "" if it is absent.
func mergeJSONValues(keyPath []string, base, ours, theirs string) (string, error) {
	isObject := func(value string) bool { return strings.HasPrefix(value, "{") }
	switch {
	case ours == base:
		return theirs, nil
	case theirs == base:
		return ours, nil
	case isObject(ours) && isObject(theirs) && (base == "" || isObject(base)) && len(keyPath) < maxJSONDepth:
		return mergeJSONObjects(keyPath, base, ours, theirs)
	case isSameJSONValue(base, ours):
		return theirs, nil
	case isSameJSONValue(base, theirs):
		return ours, nil
	}
	return "", fmt.Errorf("both sides changed the JSON value at %.200q", "/"+strings.Join(keyPath, "/"))
}

func mergeJSONObjects(keyPath []string, baseText, ourText, theirText string) (string, error) {
	var objects [3]*jsonObject
	for index, text := range []string{baseText, ourText, theirText} {
		var err error
		if objects[index], err = parseJSONObject(text); err != nil {
			return "", err
		}
	}
	base, ours, theirs := objects[0], objects[1], objects[2]
	// As with values, the side that changed the indentation decides it.
	layout := theirs
	if len(theirs.keys) == 0 || len(base.keys) > 0 && len(ours.keys) > 0 && theirs.getIndent() == base.getIndent() && ours.getIndent() != base.getIndent() {
		layout = ours
	}
	var members []string
	for _, key := range mergeKeyOrder(base, ours, theirs) {
		value, err := mergeJSONValues(append(keyPath, key), base.members[key].value, ours.members[key].value, theirs.members[key].value)
		if err != nil {
			return "", err
		} else if value == "" {
			continue
		}
		member, ok := layout.members[key]
		other := map[bool]*jsonObject{true: ours, false: theirs}[layout == theirs]
		if !ok {
			member = other.members[key]
		}
		if value != layout.members[key].value && other.getIndent() != layout.getIndent() {
			value = layout.reindentValue(value)
		}
		members = append(members, layout.getWhitespaceBefore(key, len(members), other)+member.label+value)
	}
	if len(members) == 0 {
		return "{}", nil
	}
	return "{" + strings.Join(members, ",") + layout.closingWhitespace + "}", nil
}

// mergeKeyOrder returns the keys of both sides, with the reorderings of both.
func mergeKeyOrder(base, ours, theirs *jsonObject) []string {
	primary, secondary := theirs, ours
	if theirs.hasOrderOf(base) && !ours.hasOrderOf(base) {
		primary, secondary = ours, theirs
	}
	keys := secondary.insertMissingKeys(primary.applyReordering(base, secondary))
	// Both sides deleting a key is a change of one value, so those keys are merged too.
	for _, key := range base.keys {
		if ours.members[key].value == "" && theirs.members[key].value == "" {
			keys = append(keys, key)
		}
	}
	return keys
}

// insertMissingKeys returns keys with the object's other keys added. Each of those follows as many shared keys as in the object,
// as far as that keeps it between its two shared neighbors. If keys has those reversed, it goes before its successor.
func (o *jsonObject) insertMissingKeys(keys []string) []string {
	var sharedKeys, pending, merged []string
	ranks := map[string]int{}
	for _, key := range keys {
		if _, ok := o.members[key]; ok {
			ranks[key], sharedKeys = len(sharedKeys), append(sharedKeys, key)
		}
	}
	precedingKeys := map[string][]string{}
	sharedCount, predecessorRank := 0, -1
	for _, key := range o.keys {
		rank, isShared := ranks[key]
		if !isShared {
			pending = append(pending, key)
			continue
		}
		nextKey := sharedKeys[min(max(sharedCount, predecessorRank+1), rank)]
		precedingKeys[nextKey] = append(precedingKeys[nextKey], pending...)
		pending, sharedCount, predecessorRank = nil, sharedCount+1, rank
	}
	for _, key := range keys {
		merged = append(append(merged, precedingKeys[key]...), key)
	}
	return append(merged, pending...)
}

// applyReordering returns the object's keys, in which each pair that other has reversed since base is reversed too.
// If those pairs form a cycle with the object's own, no order has them all. That is no conflict, since a hash table is written in any order.
func (o *jsonObject) applyReordering(base, other *jsonObject) []string {
	if other.hasOrderOf(base) {
		return o.keys
	}
	var sharedKeys []string
	for _, key := range o.keys {
		if base.members[key].value != "" && other.members[key].value != "" {
			sharedKeys = append(sharedKeys, key)
		}
	}
	slices.SortStableFunc(sharedKeys, func(first, second string) int {
		if order := other.compareKeys(first, second); order != base.compareKeys(first, second) {
			return order
		}
		return o.compareKeys(first, second)
	})
	return o.insertMissingKeys(sharedKeys)
}

func (o *jsonObject) compareKeys(first, second string) int {
	return cmp.Compare(o.members[first].index, o.members[second].index)
}

// isSameJSONValue ignores whitespace, key order and escapes, but not the spelling of numbers.
func isSameJSONValue(first, second string) bool {
	var firstCompact, secondCompact bytes.Buffer
	if json.Compact(&firstCompact, []byte(first)) != nil || json.Compact(&secondCompact, []byte(second)) != nil {
		return false
	}
	if firstCompact.String() == secondCompact.String() {
		return true
	}
	var firstValue, secondValue any
	_ = newJSONDecoder(firstCompact.Bytes()).Decode(&firstValue)
	_ = newJSONDecoder(secondCompact.Bytes()).Decode(&secondValue)
	// Decoding turns all invalid UTF-8 and unpaired surrogates into one rune, which would hide a change.
	return reflect.DeepEqual(firstValue, secondValue) && !strings.ContainsRune(fmt.Sprint(firstValue), utf8.RuneError)
}

func newJSONDecoder(content []byte) *json.Decoder {
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.UseNumber()
	return decoder
}

// jsonObject is one level of an object's source text.
type jsonObject struct {
	keys              []string
	members           map[string]jsonMember
	closingWhitespace string
}

// jsonMember is the source text of a member: whitespace, then label (the key and its colon), then value.
type jsonMember struct {
	whitespace, label, value string
	// index is that of the key in jsonObject.keys.
	index int
}

// parseJSONObject splits text, which is a valid object or "".
func parseJSONObject(text string) (*jsonObject, error) {
	object := &jsonObject{members: map[string]jsonMember{}}
	decoder := json.NewDecoder(strings.NewReader(text))
	if _, err := decoder.Token(); text == "" || err != nil {
		return object, nil //nolint:nilerr // Only an absent object has no first token.
	}
	start := len("{")
	for decoder.More() {
		token, _ := decoder.Token()
		key, _ := token.(string)
		var value json.RawMessage
		if err := decoder.Decode(&value); err != nil {
			return nil, err
		}
		if _, ok := object.members[key]; ok {
			return nil, fmt.Errorf("a JSON object has the key %.200q twice", key)
		}
		end := int(decoder.InputOffset())
		head := text[start : end-len(value)]
		labelStart := strings.IndexByte(head, '"')
		object.members[key] = jsonMember{strings.Replace(head[:labelStart], ",", "", 1), head[labelStart:], text[end-len(value) : end], len(object.keys)}
		object.keys, start = append(object.keys, key), end
	}
	object.closingWhitespace = text[start : len(text)-len("}")]
	return object, nil
}

// hasOrderOf reports whether the keys that the object shares with base are in base's order.
func (o *jsonObject) hasOrderOf(base *jsonObject) bool {
	listSharedKeys := func(object, other *jsonObject) []string {
		return slices.DeleteFunc(slices.Clone(object.keys), func(key string) bool { return other.members[key].value == "" })
	}
	return slices.Equal(listSharedKeys(o, base), listSharedKeys(base, o))
}

// getIndent returns the whitespace before the first member, with its line break.
func (o *jsonObject) getIndent() string {
	if len(o.keys) == 0 {
		return ""
	}
	return o.members[o.keys[0]].whitespace
}

// getWhitespaceBefore returns the whitespace of key as the member at index. The object has a member, and other is the other side.
func (o *jsonObject) getWhitespaceBefore(key string, index int, other *jsonObject) string {
	if member, ok := o.members[key]; ok && index > 0 && key != o.keys[0] {
		return member.whitespace
	}
	switch {
	case index == 0 || strings.Contains(o.getIndent(), "\n"):
		return o.getIndent()
	case len(o.keys) > 1:
		return o.members[o.keys[1]].whitespace
	case len(other.keys) > 1 && other.getIndent() == o.getIndent():
		return other.members[other.keys[1]].whitespace
	}
	// One member shows no separator, but a space after its colon suggests one after a comma.
	_, afterColon, _ := strings.Cut(o.members[o.keys[0]].label, `":`)
	return strings.Repeat(" ", min(len(afterColon), 1))
}

// reindentValue formats the value of a member in the object's indentation.
func (o *jsonObject) reindentValue(value string) string {
	var output bytes.Buffer
	lineBreakLength := strings.LastIndexByte(o.getIndent(), '\n') + 1
	if lineBreakLength == 0 {
		_ = json.Compact(&output, []byte(value))
		return output.String()
	}
	indent := o.getIndent()[lineBreakLength:]
	_ = json.Indent(&output, []byte(value), indent, strings.TrimPrefix(indent, strings.TrimLeft(o.closingWhitespace, "\r\n")))
	if strings.Contains(o.getIndent(), "\r\n") {
		return strings.ReplaceAll(output.String(), "\n", "\r\n")
	}
	return output.String()
}
