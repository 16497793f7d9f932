package usage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
)

var (
	octalEscapePattern = regexp.MustCompile(`\\[0-7]{3}`)
	// The options of mount(2) escape a comma, a colon or a backslash in a path with a backslash.
	layerPattern, layerEscapePattern = regexp.MustCompile(`(?s)(\\.|[^\\:])+`), regexp.MustCompile(`(?s)\\(.)`)
)

// checkLayers returns busy if the options of an overlay name path, or a path below it. They have each path as its creator spelled it.
func checkLayers(namespaces []*namespace, path string) error {
	// This filter avoids parsing the options of every overlay of a busy machine. It has no character that they escape.
	plainSuffix := path[strings.LastIndexAny(path, "/ \t\n\\,:=#")+1:]
	return findLayer(namespaces, path, plainSuffix, func(layer string) bool { return isWithin(filepath.Clean(layer), path) })
}

// checkIndirectLayers returns busy if a layer leads into path through a symbolic link, or is relative and may lead there.
// No table has the directory to which a layer was relative, so this misses one that does not name path's last component.
func checkIndirectLayers(namespaces []*namespace, path string) error {
	isWithinByLayer := map[string]bool{}
	return findLayer(namespaces, path, "", func(layer string) bool {
		if _, isKnown := isWithinByLayer[layer]; !isKnown && filepath.IsAbs(layer) {
			isWithinByLayer[layer] = isWithin(namespaces[0].resolveLocalPath(layer), path)
		} else if !isKnown {
			isWithinByLayer[layer] = mayLeadInto(layer, path)
		}
		return isWithinByLayer[layer]
	})
}

// findLayer returns busy for the first layer that isSelected accepts, of an overlay whose options contain substring.
func findLayer(namespaces []*namespace, path, substring string, isSelected func(layer string) bool) error {
	isExamined := map[device]bool{}
	for _, n := range namespaces {
		for _, mount := range n.mounts {
			if mount.FSType != "overlay" || isExamined[device{mount.Major, mount.Minor}] || !strings.Contains(mount.VFSOptions, substring) {
				continue
			}
			if isExamined[device{mount.Major, mount.Minor}] = true; slices.ContainsFunc(listLayers(mount.VFSOptions), isSelected) {
				return apierror.New(apierror.Busy, "%q is in use: it is a layer of the overlay at %q in the mount namespace of %s", path, mount.Mountpoint, n.processes[0])
			}
		}
	}
	return nil
}

// mayLeadInto reports whether relativePath, from some directory outside path, names path or an existing descendant.
func mayLeadInto(relativePath, path string) bool {
	names := slices.DeleteFunc(strings.Split(filepath.Clean(relativePath), "/"), func(name string) bool { return name == ".." })
	for count := 1; count <= len(names); count++ {
		if strings.HasSuffix(path, "/"+filepath.Join(names[:count]...)) {
			if _, err := os.Lstat(filepath.Join(path, filepath.Join(names[count:]...))); !errors.Is(err, fs.ErrNotExist) {
				return true
			}
		}
	}
	return false
}

// resolveLocalPath follows the symbolic links of path in n, which is this process's namespace. It does not enter /proc, where they would be
// its own descriptors, nor a file system whose server may be stalled.
func (n *namespace) resolveLocalPath(path string) string {
	for _, mount := range n.mounts {
		isOpaque := mount.FSType == "proc" || mount.FSType == "autofs" || strings.HasPrefix(mount.FSType, "fuse") || strings.HasPrefix(mount.FSType, "nfs")
		if isOpaque && isWithin(path, mount.Mountpoint) {
			return path
		}
	}
	resolved, _ := filepath.EvalSymlinks(path) // A path that does not exist here leads to no mount.
	return resolved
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
