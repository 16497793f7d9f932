package usage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListLayers(t *testing.T) {
	for options, expected := range map[string][]string{
		`rw,lowerdir=/a:/b::/c,upperdir=/upper,workdir=/work,uuid=on`: {"/a", "/b", "/c", "/upper"},
		`ro,lowerdir=/a\040b\134:c:/d\134\054e`:                       {"/a b:c", "/d,e"},
		`ro,lowerdir+=/a:b,lowerdir+=/c\134d,datadir+=/e`:             {"/a:b", `/c\d`, "/e"},
	} {
		require.Equal(t, expected, listLayers(options), options)
	}
}
