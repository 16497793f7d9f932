package pathrules

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindUnsupportedGitSetting(t *testing.T) {
	for config, expected := range map[string]string{
		"": "",
		"[core]\n\trepositoryformatversion = 1\n[extensions]\n\tobjectFormat = sha256\r\n\tworktreeConfig ; on\n\n[user]\n\tname = a\n": "",
		"[Extensions] refStorage=reftable":                 "refstorage=reftable",
		"[core] [extensions]\ncompatObjectFormat = sha256": "compatobjectformat = sha256",
		"[core]\nrepositoryformatversion = 10\n":           "repositoryformatversion = 10",
		"[extensions]\nnoop = \\\n[user]\nfuture\n":        `noop = \`,
	} {
		require.Equal(t, expected, FindUnsupportedGitSetting(config), config)
	}
}
