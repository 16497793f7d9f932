package textmerge

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
)

const (
	jsonWhitespace = " \t\r\n"
	// maxJSONDepth bounds the nesting of the objects that both sides changed, since each level scans its content again.
	maxJSONDepth = 64
)

// MergeJSON merges objects recursively by key. Any other value, an array included, conflicts if both sides changed it,
// also in the same way. Unchanged values keep their bytes. An empty base means that both sides created the file.
// The order of keys is content: the result has the reorderings of both sides, or the merge conflicts.
func MergeJSON(base, ours, theirs []byte) ([]byte, error) {
	return jsonMerger{isOrdered: true}.mergeDocuments(base, ours, theirs)
}

// MergeUnorderedJSON is MergeJSON for objects that are hash tables, whose order of keys never conflicts.
func MergeUnorderedJSON(base, ours, theirs []byte) ([]byte, error) {
	return jsonMerger{}.mergeDocuments(base, ours, theirs)
}

type jsonMerger struct{ isOrdered bool }

func (m jsonMerger) mergeDocuments(base, ours, theirs []byte) ([]byte, error) {
	var prefixes, values, suffixes [3]string
	for index, content := range [][]byte{base, ours, theirs} {
		text := string(trimByteOrderMark(content))
		values[index] = strings.Trim(text, jsonWhitespace)
		prefixes[index], suffixes[index], _ = strings.Cut(text, values[index])
		if isAbsentBase := index == 0 && values[index] == ""; !isAbsentBase {
			if err := json.Unmarshal([]byte(values[index]), new(json.RawMessage)); err != nil {
				return nil, fmt.Errorf("%s is not valid JSON: %w", []string{"the common ancestor", "this version", "upstream's version"}[index], err)
			}
		}
	}
	merged, err := m.mergeValues(nil, values[0], values[1], values[2])
	if err != nil {
		return nil, err
	}
	prefix, suffix := mergeLayout(prefixes[0], prefixes[1], prefixes[2]), mergeLayout(suffixes[0], suffixes[1], suffixes[2])
	return []byte(mergeByteOrderMarks(base, ours, theirs) + prefix + merged + suffix), nil
}

// mergeValues merges the values under keyPath. Each is valid JSON, or "" if it is absent.
func (m jsonMerger) mergeValues(keyPath []string, base, ours, theirs string) (string, error) {
	isObject := func(value string) bool { return strings.HasPrefix(value, "{") }
	switch {
	case ours == base:
		return theirs, nil
	case theirs == base:
		return ours, nil
	case isObject(ours) && isObject(theirs) && (base == "" || isObject(base)) && len(keyPath) < maxJSONDepth:
		return m.mergeObjects(keyPath, base, ours, theirs)
	case m.isSameValue(base, ours):
		return theirs, nil
	case m.isSameValue(base, theirs):
		return ours, nil
	}
	return "", fmt.Errorf("both sides changed the JSON value at %.200q", "/"+strings.Join(keyPath, "/"))
}

func (m jsonMerger) mergeObjects(keyPath []string, baseText, ourText, theirText string) (string, error) {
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
	keys := mergeKeyOrder(base, ours, theirs)
	if m.isOrdered && !hasBothReorderings(keys, base, ours, theirs) {
		return "", fmt.Errorf("no order of the keys at %.200q has the reorderings of both sides; if their order has no meaning, use the merge mode json-unordered",
			"/"+strings.Join(keyPath, "/"))
	}
	var members []string
	for _, key := range keys {
		value, err := m.mergeValues(append(keyPath, key), base.members[key].value, ours.members[key].value, theirs.members[key].value)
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

// isSameValue ignores whitespace and escapes, but not the spelling of numbers.
func (m jsonMerger) isSameValue(first, second string) bool {
	var firstCompact, secondCompact bytes.Buffer
	if json.Compact(&firstCompact, encodeJSONStrings([]byte(first))) != nil || json.Compact(&secondCompact, encodeJSONStrings([]byte(second))) != nil {
		return false
	}
	if isEqual := firstCompact.String() == secondCompact.String(); isEqual || m.isOrdered {
		return isEqual
	}
	var firstValue, secondValue any
	_ = newJSONDecoder(firstCompact.Bytes()).Decode(&firstValue)
	_ = newJSONDecoder(secondCompact.Bytes()).Decode(&secondValue)
	return reflect.DeepEqual(firstValue, secondValue)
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
		_, _ = decoder.Token() // The key, which this decoder would alter.
		var value json.RawMessage
		if err := decoder.Decode(&value); err != nil {
			return nil, err
		}
		end := int(decoder.InputOffset())
		head := text[start : end-len(value)]
		labelStart := strings.IndexByte(head, '"')
		key, _ := decodeJSONString([]byte(head[labelStart:]))
		if _, ok := object.members[key]; ok {
			return nil, fmt.Errorf("a JSON object has the key %.200q twice", key)
		}
		object.members[key] = jsonMember{strings.Replace(head[:labelStart], ",", "", 1), head[labelStart:], text[end-len(value) : end], len(object.keys)}
		object.keys, start = append(object.keys, key), end
	}
	object.closingWhitespace = text[start : len(text)-len("}")]
	return object, nil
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
