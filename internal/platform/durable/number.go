package durable

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// WriteNumber is WriteFile for one decimal number.
func WriteNumber(path string, number uint64) error {
	return WriteFile(path, fmt.Appendln(nil, number), 0o600)
}

// ReadNumber is the inverse of WriteNumber. It returns 0 for a file that is missing or damaged.
func ReadNumber(path string) uint64 {
	data, _ := os.ReadFile(path)
	if number, err := strconv.ParseUint(strings.TrimSpace(string(data)), 10, 64); err == nil {
		return number
	}
	return 0
}
