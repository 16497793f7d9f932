package changeset

import (
	"context"
	"path"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/makefile"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// The roles of changes.
const (
	RoleNone         = pb.ChangeRole_CHANGE_ROLE_UNSPECIFIED
	RoleSource       = pb.ChangeRole_CHANGE_ROLE_SOURCE
	RolePythonSource = pb.ChangeRole_CHANGE_ROLE_PYTHON_SOURCE
	RoleOutput       = pb.ChangeRole_CHANGE_ROLE_OUTPUT
	RoleRegenerable  = pb.ChangeRole_CHANGE_ROLE_REGENERABLE
)

// compiledExtensions are those of files that only a compiler writes, whichever tool runs it. A library may be installed, and so be a source.
var compiledExtensions = []string{".o", ".lo", ".gch", ".pch", ".class", ".beam", ".elc", ".hi", ".cmo", ".cmx", ".tsbuildinfo"}

// maxOutputInputs bounds the inputs that a commit names. Beyond it, the root stands for them.
const maxOutputInputs = 256

// parsedMakefiles spares a commit the reading of a Makefile that the executor has seen. New fails only for a size below 1.
var parsedMakefiles, _ = lru.New[chunk.Hash, *makefile.Makefile](64)

// A BuildClassifier tells the sources of one tree from its build outputs. An output is regenerable, a target of a Makefile, or a compiled file.
type BuildClassifier struct {
	isOutput    func(manifest.Entry) bool
	tree        manifest.Tree
	read        snapshot.ChunkReader
	directories map[string]*buildDirectory
	// Inputs collects the prerequisites of the files that got RoleOutput.
	Inputs map[string]bool
	// Err is the first failure to read a Makefile.
	Err error
}

type buildDirectory struct {
	path   string
	parent *buildDirectory
	// makefile is Absent if the directory has none. A Makefile of more than one chunk is not read.
	makefile manifest.Entry
}

// NewBuildClassifier classifies the paths of tree, whose Makefiles read reads. isOutput is Outputs.IsOutput for that tree.
func NewBuildClassifier(isOutput func(manifest.Entry) bool, tree manifest.Tree, read snapshot.ChunkReader) *BuildClassifier {
	return &BuildClassifier{isOutput: isOutput, tree: tree, read: read, directories: map[string]*buildDirectory{}, Inputs: map[string]bool{}}
}

func (b *BuildClassifier) getDirectory(directoryPath string) *buildDirectory {
	if known, ok := b.directories[directoryPath]; ok {
		return known
	}
	directory := &buildDirectory{path: directoryPath}
	if directoryPath != "" {
		parentPath, _ := manifest.SplitPath(directoryPath)
		directory.parent = b.getDirectory(parentPath)
	}
	for _, name := range makefile.Names {
		if entry := b.tree.Get(manifest.JoinPath(directoryPath, name)); len(entry.Chunks) == 1 && !directory.makefile.Exists() {
			directory.makefile = entry
		}
	}
	b.directories[directoryPath] = directory
	return directory
}

// ClassifyFile returns the role of a file or symbolic link. One that isRequired, such as a member of an atomic group, is never omitted.
func (b *BuildClassifier) ClassifyFile(ctx context.Context, entry manifest.Entry, isRequired bool) pb.ChangeRole {
	isRegenerable := b.isOutput(entry)
	switch {
	case isRegenerable && !isRequired:
		return RoleRegenerable
	case IsInGitDirectory(entry.Path): // Git compares the time of its index with those of the files.
		return RoleNone
	case isRegenerable:
		b.Inputs[""] = true
		return RoleOutput
	case entry.Kind == manifest.File && b.addMakeInputs(ctx, entry.Path):
		return RoleOutput
	case entry.Kind == manifest.File && slices.Contains(compiledExtensions, path.Ext(entry.Path)):
		b.Inputs[""] = true
		return RoleOutput
	case strings.HasSuffix(entry.Path, ".py"):
		return RolePythonSource
	default:
		return RoleSource
	}
}

// addMakeInputs reports whether a Makefile in one of the ancestors of target builds it.
func (b *BuildClassifier) addMakeInputs(ctx context.Context, target string) bool {
	parent, _ := manifest.SplitPath(target)
	for directory := b.getDirectory(parent); directory != nil; directory = directory.parent {
		parsed := b.readMakefile(ctx, directory)
		if parsed == nil {
			continue
		}
		isFile := func(name string) bool { return b.tree.Get(path.Join(directory.path, name)).Exists() }
		inputs := parsed.FindInputs(target[len(manifest.GetPrefix(directory.path)):], isFile)
		for _, input := range inputs {
			if path.IsAbs(input) {
				continue
			}
			// The target of a link may be anywhere.
			if input = path.Join(directory.path, input); input == "." || b.tree.Get(input).Kind == manifest.Symlink {
				b.Inputs[""] = true
			} else if manifest.ValidatePath(input) == nil {
				b.Inputs[input] = true
			}
		}
		if len(inputs) > 0 {
			return true
		}
	}
	return false
}

// readMakefile returns nil if the directory has none, or if it is being written or was collected.
func (b *BuildClassifier) readMakefile(ctx context.Context, directory *buildDirectory) *makefile.Makefile {
	if !directory.makefile.Exists() {
		return nil
	}
	parsed, ok := parsedMakefiles.Get(directory.makefile.Chunks[0])
	if ok {
		return parsed
	}
	content, err := b.read(ctx, directory.makefile, 0, nil)
	if err != nil {
		if b.Err == nil && !apierror.HasCode(err, apierror.Busy) && !apierror.HasCode(err, apierror.NotFound) {
			b.Err = err
		}
		directory.makefile = manifest.Entry{}
		return nil
	}
	parsed = makefile.Parse(content)
	parsedMakefiles.Add(directory.makefile.Chunks[0], parsed)
	return parsed
}

// ListInputs returns Commit.output_inputs.
func (b *BuildClassifier) ListInputs() (inputs [][]byte) {
	if b.Inputs[""] || len(b.Inputs) > maxOutputInputs {
		return [][]byte{{}}
	}
	for _, input := range sortKeys(b.Inputs) {
		inputs = append(inputs, []byte(input))
	}
	return inputs
}

// IsSourceRole reports whether a build may read a file that has role.
func IsSourceRole(role pb.ChangeRole) bool { return role == RoleSource || role == RolePythonSource }

// IsOutputRole reports whether a build writes a file that has role.
func IsOutputRole(role pb.ChangeRole) bool { return role == RoleOutput || role == RoleRegenerable }
