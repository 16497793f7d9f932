package writeback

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

const (
	roleNone         = pb.ChangeRole_CHANGE_ROLE_UNSPECIFIED
	roleSource       = pb.ChangeRole_CHANGE_ROLE_SOURCE
	rolePythonSource = pb.ChangeRole_CHANGE_ROLE_PYTHON_SOURCE
	roleOutput       = pb.ChangeRole_CHANGE_ROLE_OUTPUT
	roleRegenerable  = pb.ChangeRole_CHANGE_ROLE_REGENERABLE
)

// compiledExtensions are those of files that only a compiler writes, whichever tool runs it. A library may be installed, and so be a source.
var compiledExtensions = []string{".o", ".lo", ".gch", ".pch", ".class", ".beam", ".elc", ".hi", ".cmo", ".cmx", ".tsbuildinfo"}

// maxOutputInputs bounds the inputs that a commit names. Beyond it, the root stands for them.
const maxOutputInputs = 256

// parsedMakefiles spares a commit the reading of a Makefile that the executor has seen. New fails only for a size below 1.
var parsedMakefiles, _ = lru.New[chunk.Hash, *makefile.Makefile](64)

// A buildClassifier tells the sources of one tree from its build outputs. An output is regenerable, a target of a Makefile, or a compiled file.
type buildClassifier struct {
	*CommitState
	tree        manifest.Tree
	read        snapshot.ChunkReader
	directories map[string]*buildDirectory
	// inputs collects the prerequisites of the files that got roleOutput.
	inputs map[string]bool
	// err is the first failure to read a Makefile.
	err error
}

type buildDirectory struct {
	path   string
	parent *buildDirectory
	// regenerableRoot is the outermost regenerable directory at or above this one, or empty.
	regenerableRoot string
	// makefile is Absent if the directory has none. A Makefile of more than one chunk is not read.
	makefile manifest.Entry
}

func (l *CommitState) newBuildClassifier(tree manifest.Tree, read snapshot.ChunkReader) *buildClassifier {
	return &buildClassifier{CommitState: l, tree: tree, read: read, directories: map[string]*buildDirectory{}, inputs: map[string]bool{}}
}

// isCacheDirectory reports whether directory declares its content regenerable. A virtual environment does too, but holds installed state.
func isCacheDirectory(tree manifest.Tree, directory string) bool {
	return directory != "" && tree.Get(directory+"/CACHEDIR.TAG").Kind == manifest.File && !tree.Get(directory+"/pyvenv.cfg").Exists()
}

// isRegenerableIn reports whether target is regenerable by a rule, or lies in a cache directory of one of trees.
func (l *CommitState) isRegenerableIn(target string, trees ...manifest.Tree) bool {
	for _, tree := range trees {
		for directory := target; directory != ""; directory, _ = manifest.SplitPath(directory) {
			if isCacheDirectory(tree, directory) {
				return l.rules.FindAtomicGroup(target) == nil
			}
		}
	}
	return l.rules.IsRegenerable(target)
}

func (b *buildClassifier) getDirectory(directoryPath string) *buildDirectory {
	if known, ok := b.directories[directoryPath]; ok {
		return known
	}
	directory := &buildDirectory{path: directoryPath}
	if directoryPath != "" {
		parentPath, _ := manifest.SplitPath(directoryPath)
		directory.parent = b.getDirectory(parentPath)
		directory.regenerableRoot = directory.parent.regenerableRoot
		if directory.regenerableRoot == "" && (b.rules.IsRegenerable(directoryPath) || isCacheDirectory(b.tree, directoryPath)) {
			directory.regenerableRoot = directoryPath
		}
	}
	for _, name := range makefile.Names {
		if entry := b.tree.Get(manifest.JoinPath(directoryPath, name)); len(entry.Chunks) == 1 && !directory.makefile.Exists() {
			directory.makefile = entry
		}
	}
	b.directories[directoryPath] = directory
	return directory
}

// findRegenerableRoot returns the outermost regenerable path at or above entry, or "".
func (b *buildClassifier) findRegenerableRoot(entry manifest.Entry) string {
	if entry.Kind == manifest.Directory {
		return b.getDirectory(entry.Path).regenerableRoot
	}
	parent, _ := manifest.SplitPath(entry.Path)
	root := b.getDirectory(parent).regenerableRoot
	if root == "" && b.rules.IsRegenerable(entry.Path) {
		return entry.Path
	}
	return root
}

// classifyFile returns the role of a file or symbolic link. One that isRequired, such as a member of an atomic group, is never omitted.
func (b *buildClassifier) classifyFile(ctx context.Context, entry manifest.Entry, isRequired bool) pb.ChangeRole {
	isRegenerable := b.findRegenerableRoot(entry) != ""
	switch {
	case isRegenerable && !isRequired:
		return roleRegenerable
	case isInGitDirectory(entry.Path): // Git compares the time of its index with those of the files.
		return roleNone
	case isRegenerable:
		b.inputs[""] = true
		return roleOutput
	case entry.Kind == manifest.File && b.addMakeInputs(ctx, entry.Path):
		return roleOutput
	case entry.Kind == manifest.File && slices.Contains(compiledExtensions, path.Ext(entry.Path)):
		b.inputs[""] = true
		return roleOutput
	case strings.HasSuffix(entry.Path, ".py"):
		return rolePythonSource
	default:
		return roleSource
	}
}

func isInGitDirectory(target string) bool { return strings.Contains("/"+target, ".git/") }

// addMakeInputs reports whether a Makefile in one of the ancestors of target builds it.
func (b *buildClassifier) addMakeInputs(ctx context.Context, target string) bool {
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
				b.inputs[""] = true
			} else if manifest.ValidatePath(input) == nil {
				b.inputs[input] = true
			}
		}
		if len(inputs) > 0 {
			return true
		}
	}
	return false
}

// readMakefile returns nil if the directory has none, or if it is being written or was collected.
func (b *buildClassifier) readMakefile(ctx context.Context, directory *buildDirectory) *makefile.Makefile {
	if !directory.makefile.Exists() {
		return nil
	}
	parsed, ok := parsedMakefiles.Get(directory.makefile.Chunks[0])
	if ok {
		return parsed
	}
	content, err := b.read(ctx, directory.makefile, 0, nil)
	if err != nil {
		if b.err == nil && !apierror.HasCode(err, apierror.Busy) && !apierror.HasCode(err, apierror.NotFound) {
			b.err = err
		}
		directory.makefile = manifest.Entry{}
		return nil
	}
	parsed = makefile.Parse(content)
	parsedMakefiles.Add(directory.makefile.Chunks[0], parsed)
	return parsed
}

// listInputs returns Commit.output_inputs.
func (b *buildClassifier) listInputs() (inputs [][]byte) {
	if b.inputs[""] || len(b.inputs) > maxOutputInputs {
		return [][]byte{{}}
	}
	for _, input := range sortKeys(b.inputs) {
		inputs = append(inputs, []byte(input))
	}
	return inputs
}

func isSourceRole(role pb.ChangeRole) bool { return role == roleSource || role == rolePythonSource }

func isOutputRole(role pb.ChangeRole) bool { return role == roleOutput || role == roleRegenerable }
