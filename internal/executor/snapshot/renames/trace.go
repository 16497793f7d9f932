package renames

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// A Query asks where renames took some paths.
type Query struct {
	// Sources are the paths of files and symbolic links.
	Sources []string
	// IsReplaced reports whether the directory that was at the path of an ancestor of Sources is no longer there.
	IsReplaced func(path string) bool
	// IsDeferred marks the directories that are read only if the others leave a rename unresolved.
	IsDeferred func(path string) bool
	// NeedsTarget marks the sources whose target is unknown if the end of their renames is.
	NeedsTarget func(path string) bool
}

// A Move says that renames of Source, or of directories above it, led to Target. Target is empty if the Record cannot tell.
// Target need not exist: the run may have deleted it, or have renamed only its directory.
type Move struct {
	Source, Target string
	// IsOverwritten says that Source was created again, and that file was renamed too.
	IsOverwritten bool
}

// A chain follows a directory entry through its renames, also if an editor replaces its inode on the way.
type chain struct {
	origin, previous, current location
	file                      handle
	isOverwritten             bool
	// first is the event that started the chain.
	first *event
	// last is current, unless an overlay has deleted the entry from there. mayBeIncomplete says that the file has left last before,
	// so that the kernel may have merged a later event into that one.
	last            location
	mayBeIncomplete bool
	// path is that of current, or empty if it does not exist.
	path        string
	isDirectory bool
}

// FindMoves returns the moves of query.Sources below root, which is the Record's directory. After a gap, each source also has a Move without a Target.
// So does one that NeedsTarget, if its renames end outside root, in a deleted directory, or where an event may be missing.
func (r *Record) FindMoves(ctx context.Context, root int, query Query) (moves []Move, _ error) {
	events, hasGap := r.listEvents()
	isSourceName := map[string]bool{}
	for _, path := range query.Sources {
		for name := ""; path != "" && len(events) > 0; isSourceName[name] = true {
			path, name = manifest.SplitPath(path)
		}
	}
	t := tracer{Query: query, chainsByName: map[string][]*chain{}, directoryPaths: map[handle]string{}, directoryTargets: map[string]directoryTargets{}}
	t.isUpper = r != nil && r.workID != inodeID{}
	chains := t.buildChains(events, isSourceName)
	if err := t.resolveChains(ctx, root, chains); err != nil {
		return nil, err
	}
	for _, c := range chains {
		key := "/" + c.origin.name
		if parent, exists := t.directoryPaths[c.origin.directory]; exists {
			key = manifest.JoinPath(parent, c.origin.name)
		}
		t.chainsByName[key] = append(t.chainsByName[key], c)
	}
	isEnd := map[string]bool{}
	for _, c := range chains {
		isEnd[c.path] = true
	}
	isResolved := func(move Move) bool { return isEnd[move.Target] }
	for _, source := range query.Sources {
		found, isLost := t.listMoves(source, false)
		if moves = append(moves, found...); hasGap || isLost && !slices.ContainsFunc(found, isResolved) && query.NeedsTarget(source) {
			moves = append(moves, Move{Source: source})
		}
	}
	return moves, nil
}

// buildChains starts a chain at each rename away from one of the names.
func (t *tracer) buildChains(events []event, isSourceName map[string]bool) (chains []*chain) {
	// A chain in a directory that reports no events is filed under its inode.
	getKey := func(at location, file handle) location {
		if at == (location{}) {
			return location{directory: file}
		}
		return at
	}
	active, newestByOrigin := map[location][]*chain{}, map[location]*chain{}
	type departure struct {
		from location
		file handle
	}
	hasDeparted := map[departure]bool{}
	for index, e := range events {
		from, to := getKey(e.from, e.file), getKey(e.to, e.file)
		moved := slices.Concat(active[from], active[location{directory: e.file}])
		delete(active, from)
		delete(active, location{directory: e.file})
		if isSourceName[e.from.name] {
			if previous := newestByOrigin[e.from]; previous != nil && previous.current != e.to {
				previous.isOverwritten = true
			}
			newestByOrigin[e.from] = &chain{origin: e.from, current: e.from, first: &events[index]}
			moved = append(moved, newestByOrigin[e.from])
		}
		for _, c := range moved {
			// An exchange looks like a rename and its reversal, and the kernel drops the repetition of a queued event. So both ends stay candidates.
			if c.previous == to {
				active[from] = append(active[from], c)
				c = new(*c)
			}
			if c.previous, c.current = c.current, e.to; !t.isTemporary(e.to) {
				c.last, c.mayBeIncomplete = e.to, hasDeparted[departure{e.to, e.file}]
			}
			active[to] = append(slices.DeleteFunc(active[to], func(other *chain) bool { return other.origin == c.origin }), c)
		}
		hasDeparted[departure{e.from, e.file}] = true
		for _, c := range active[to] {
			c.file = e.file
		}
	}
	return slices.Concat(slices.Collect(maps.Values(active))...)
}

type tracer struct {
	Query
	// chainsByName has the chains by the current path of their origin, or by a slash and its name if its directory is deleted.
	chainsByName map[string][]*chain
	// directoryPaths has the current path of each existing directory that a chain names.
	directoryPaths map[handle]string
	// directoryTargets caches the results of listDirectoryTargets.
	directoryTargets map[string]directoryTargets
	isUpper          bool
}

// directoryTargets are the results of listMoves for a directory.
type directoryTargets struct {
	paths  []string
	isLost bool
}

// resolveChains fills directoryPaths and the paths of chains. Its memory does not grow with the number of files below root.
func (t *tracer) resolveChains(ctx context.Context, root int, chains []*chain) error {
	byDirectory, byFile := map[handle][]*chain{}, map[handle][]*chain{}
	for _, c := range chains {
		if byDirectory[c.origin.directory] = nil; c.last != (location{}) {
			byDirectory[c.last.directory] = nil
		}
	}
	for _, c := range chains {
		if c.current == (location{}) {
			byFile[c.file] = append(byFile[c.file], c)
		} else {
			byDirectory[c.current.directory] = append(byDirectory[c.current.directory], c)
		}
	}
	visit := func(directory int, path string, entries []entry) error {
		if len(byDirectory)+len(byFile) == 0 {
			return fs.SkipAll
		}
		directoryHandle, _, err := getHandle(directory, "")
		if arrived, isNeeded := byDirectory[directoryHandle]; isNeeded {
			t.directoryPaths[directoryHandle] = path
			for _, c := range arrived {
				c.resolvePath(directory, path, c.current.name)
			}
			delete(byDirectory, directoryHandle)
		}
		for index := 0; index < len(entries) && len(byFile) > 0; index++ {
			file, _, _ := getHandle(directory, entries[index].Name()) // A deleted entry matches no chain.
			for _, c := range byFile[file] {
				c.resolvePath(directory, path, entries[index].Name())
			}
			delete(byFile, file)
		}
		return errors.Join(err, ctx.Err())
	}
	for _, isSkipped := range []func(string) bool{t.IsDeferred, nil} {
		if len(byDirectory)+len(byFile) == 0 {
			break
		}
		if err := WalkDirectories(root, "", visit, isSkipped); err != nil && !errors.Is(err, fs.SkipAll) {
			return err
		}
	}
	return nil
}

func (c *chain) resolvePath(directory int, directoryPath, name string) {
	var stat unix.Stat_t
	// A character device is an overlay's whiteout, or else is never saved.
	if unix.Fstatat(directory, name, &stat, unix.AT_SYMLINK_NOFOLLOW) == nil && stat.Mode&unix.S_IFMT != unix.S_IFCHR {
		c.path, c.isDirectory = manifest.JoinPath(directoryPath, name), stat.Mode&unix.S_IFMT == unix.S_IFDIR
	}
}

// listMoves returns the moves of the file or directory that was at source, and whether the end of its renames, or of those of a directory above it, is unknown.
func (t *tracer) listMoves(source string, isDirectory bool) (moves []Move, isLost bool) {
	if len(t.chainsByName) == 0 || source == "" {
		return nil, false
	}
	parent, name := manifest.SplitPath(source)
	chains, parentTargets := slices.Clone(t.chainsByName[source]), t.listDirectoryTargets(parent)
	for _, target := range parentTargets.paths {
		chains = append(chains, t.chainsByName[target+"/"+name]...)
		moves = append(moves, Move{Source: source, Target: target + "/" + name})
	}
	if orphans := t.chainsByName["/"+name]; len(orphans) > 0 && parent != "" && t.IsReplaced(parent) {
		chains = append(chains, orphans...)
	}
	isLost = parentTargets.isLost
	for _, c := range chains {
		isFound := c.path != "" && c.path != source && c.isDirectory == isDirectory
		if isUnknown := c.path == "" && c.current == (location{}) && !isDirectory; isFound || isUnknown {
			moves = append(moves, Move{source, c.path, c.isOverwritten})
		}
		if c.path != "" || c.first.isDirectory != isDirectory || c.first.isOrphan || t.isTemporary(c.first.to) {
			continue // An orphan may be another program's.
		}
		if directory, exists := t.directoryPaths[c.last.directory]; !exists || c.mayBeIncomplete {
			isLost = true
		} else if target := manifest.JoinPath(directory, c.last.name); target != source {
			moves = append(moves, Move{source, target, c.isOverwritten})
		}
	}
	return moves, isLost
}

// isTemporary reports whether at has a name to which an overlay renames what it deletes.
func (t *tracer) isTemporary(at location) bool { return t.isUpper && strings.HasPrefix(at.name, "#") }

func (t *tracer) listDirectoryTargets(source string) directoryTargets {
	targets, isKnown := t.directoryTargets[source]
	if !isKnown {
		var moves []Move
		moves, targets.isLost = t.listMoves(source, true)
		for _, move := range moves {
			targets.paths = append(targets.paths, move.Target)
		}
		t.directoryTargets[source] = targets
	}
	return targets
}

type entry = os.DirEntry

// WalkDirectories calls visit at least once for each directory at or below path, with batches of its entries. parent is the descriptor
// of its parent, or of the root itself. It skips what it may not read, and the directories that isSkipped, which may be nil, accepts.
func WalkDirectories(parent int, path string, visit func(directory int, path string, entries []entry) error, isSkipped func(string) bool) error {
	_, name := manifest.SplitPath(path)
	if path == "" {
		name = "."
	}
	directory, err := unix.Openat2(parent, name, &unix.OpenHow{Flags: directoryFlags, Resolve: unix.RESOLVE_NO_XDEV})
	if slices.Contains([]error{unix.ENOENT, unix.ENOTDIR, unix.ELOOP, unix.EXDEV, unix.EACCES}, err) {
		return nil
	} else if err != nil {
		return &fs.PathError{Op: "open", Path: path, Err: err}
	}
	file := os.NewFile(uintptr(directory), path)
	defer file.Close()
	for isLast := false; !isLast; {
		entries, err := file.ReadDir(1024)
		if isLast = errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist); err == nil || isLast {
			err = visit(directory, path, entries)
		}
		for _, child := range entries {
			if err != nil || !child.IsDir() {
				continue
			}
			if childPath := manifest.JoinPath(path, child.Name()); len(childPath) <= manifest.MaxPathBytes && (isSkipped == nil || !isSkipped(childPath)) {
				err = WalkDirectories(directory, childPath, visit, isSkipped)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
