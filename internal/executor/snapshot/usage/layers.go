package usage

import (
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
)

var (
	octalEscapePattern = regexp.MustCompile(`\\[0-7]{3}`)
	// The options of mount(2) escape a comma, a colon or a backslash in a path with a backslash.
	layerPattern, layerEscapePattern = regexp.MustCompile(`(?s)(\\.|[^\\:])+`), regexp.MustCompile(`(?s)\\(.)`)
)

// checkLayers returns busy if the options of an overlay name path, or a path below it.
// They have each path as its creator spelled it, so this misses one that is relative or has a symbolic link.
func checkLayers(namespaces []*namespace, path string) error {
	// This filter avoids parsing the options of every overlay of a busy machine. It has no character that they escape.
	plainSuffix := path[strings.LastIndexAny(path, "/ \t\n\\,:=#")+1:]
	for _, n := range namespaces {
		for _, mount := range n.mounts {
			if mount.FSType != "overlay" || !strings.Contains(mount.VFSOptions, plainSuffix) {
				continue
			}
			for _, layer := range listLayers(mount.VFSOptions) {
				if isWithin(filepath.Clean(layer), path) {
					return apierror.New(apierror.Busy, "%q is in use: it is a layer of the overlay at %q in the mount namespace of %s", path, mount.Mountpoint, n.processes[0])
				}
			}
		}
	}
	return nil
}

// listLayers returns the lower and upper directories in an overlay's superblock options, as mountinfo has them.
func listLayers(options string) (layers []string) {
	for option := range strings.SplitSeq(options, ",") {
		name, value, _ := strings.Cut(option, "=")
		value = octalEscapePattern.ReplaceAllStringFunc(value, func(escape string) string {
			code, _ := strconv.ParseUint(escape[1:], 8, 8) // The kernel escapes single bytes.
			return string([]byte{byte(code)})
		})
		switch name {
		case "lowerdir+", "datadir+":
			layers = append(layers, value)
		case "lowerdir", "upperdir":
			for _, layer := range layerPattern.FindAllString(value, -1) {
				layers = append(layers, layerEscapePattern.ReplaceAllString(layer, "$1"))
			}
		}
	}
	return layers
}
