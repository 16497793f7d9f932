package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

func TestConfigFileWithByteOrderMark(t *testing.T) {
	for name, fileEncoding := range map[string]encoding.Encoding{
		"UTF-8": unicode.UTF8BOM, "UTF-16LE": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), "UTF-16BE": unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
	} {
		content, err := fileEncoding.NewEncoder().String("data-dir = '/srv/données'\r\n")
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "node.toml")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		flags := pflag.NewFlagSet("node", pflag.ContinueOnError)
		dataDirectory := flags.String("data-dir", "", "")
		require.NoError(t, applyConfigFile(flags, path), name)
		require.Equal(t, "/srv/données", *dataDirectory, name)
	}
}
