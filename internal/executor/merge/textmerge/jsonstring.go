package textmerge

import (
	"bytes"
	"encoding/hex"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

const unicodeEscapeLength = len(`\u0000`)

// decodeJSONString returns the value of the valid string literal that text starts with, and the text after it.
//
// encoding/json decodes every invalid byte and unpaired surrogate as U+FFFD, which makes different strings equal.
// Here such a byte stays, and a surrogate is encoded like any other code point.
func decodeJSONString(text []byte) (_ string, rest []byte) {
	var value []byte
	for rest = text[1:]; rest[0] != '"'; {
		switch {
		case rest[0] != '\\':
			value, rest = append(value, rest[0]), rest[1:]
		case rest[1] != 'u':
			value, rest = append(value, "\"\\/\b\f\n\r\t"[strings.IndexByte(`"\/bfnrt`, rest[1])]), rest[2:]
		default:
			code := parseUnicodeEscape(rest)
			rest = rest[unicodeEscapeLength:]
			if pair := utf16.DecodeRune(code, parseUnicodeEscape(rest)); pair != utf8.RuneError {
				value, rest = utf8.AppendRune(value, pair), rest[unicodeEscapeLength:]
			} else if utf16.IsSurrogate(code) {
				value = append(value, 0xed, 0x80|byte(code>>6)&0x3f, 0x80|byte(code)&0x3f)
			} else {
				value = utf8.AppendRune(value, code)
			}
		}
	}
	return string(value), rest[1:]
}

// parseUnicodeEscape returns the code of the escape that text starts with, or 0 if there is none.
func parseUnicodeEscape(text []byte) rune {
	if !bytes.HasPrefix(text, []byte(`\u`)) {
		return 0
	}
	code, _ := strconv.ParseUint(string(text[2:unicodeEscapeLength]), 16, 16)
	return rune(code)
}

// encodeJSONStrings replaces each string of valid JSON by its value in hexadecimal, which encoding/json decodes without loss.
func encodeJSONStrings(content []byte) (encoded []byte) {
	for {
		start := bytes.IndexByte(content, '"')
		if start < 0 {
			return append(encoded, content...)
		}
		value, rest := decodeJSONString(content[start:])
		encoded, content = append(hex.AppendEncode(append(encoded, content[:start+1]...), []byte(value)), '"'), rest
	}
}
