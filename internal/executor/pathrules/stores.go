package pathrules

import (
	"bytes"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/format/pathglob"
)

// Role says what a file means to the store that it belongs to.
type Role uint8

const (
	// Data is the role of every file that has no other.
	Data Role = iota
	// Lock marks a store as in use by a process. It is never saved.
	Lock
	// Transient is a file that a query creates, rewrites or removes.
	Transient
	// Log is a write-ahead log or journal. A query may create or remove an empty one.
	Log
	// GitIndex is rewritten by queries, which change only its cached data.
	GitIndex
	// GitSharedIndex is the immutable part of a split index. A query may create one.
	GitSharedIndex
)

// A store is a program's format whose files are consistent only together. It is identified
// either by markers in its directory, or by the header or extension of its main file.
type store struct {
	name string

	// markers are alternative sets of entries, of which a store's directory has one completely. A name that ends in
	// "/" is a directory, in "@" a symbolic link, and in "*" a prefix. Any other is a regular file.
	markers [][]string
	// members matches the names in that directory which belong to the store.
	members *pathglob.Glob
	// roles match paths relative to that directory.
	roles map[Role]*pathglob.Glob

	magic       string
	magicOffset int
	// extensions identify a main file whose header is unwritten or encrypted. They group files, but give them no role.
	extensions []string
	sidecars   []sidecar
}

// A sidecar is a file whose name is the main file's, with mainSuffix replaced by suffix.
type sidecar struct {
	mainSuffix, suffix string
	role               Role
	// impliesGroup says that the name is evidence enough for a group beside a file of whole pages, such as an encrypted database.
	impliesGroup bool
}

// minPageSize divides the size of every main file.
const minPageSize = 512

var gitStore = &store{
	name: "Git", markers: [][]string{{"HEAD", "objects/", "refs/"}},
	// The rule for .git covers all of a working tree's repository. These are the names of a bare one.
	members: pathglob.New("{HEAD,*_HEAD,AUTO_MERGE,BISECT_*,MERGE_*,COMMIT_EDITMSG,SQUASH_MSG,branches,config,description,hooks,index,info,lfs,logs,modules," +
		"objects,packed-refs,rebase-apply,rebase-merge,refs,reftable,sequencer,shallow,sharedindex.*,worktrees}"),
	roles: map[Role]*pathglob.Glob{
		// Git creates packed-refs.new exclusively, like a lock file.
		Lock: pathglob.New("{,worktrees/*/}{{*HEAD,AUTO_MERGE,BISECT_*,MERGE_*,NOTES_MERGE_*,index,index.stash.*,next-index-*,config,config.worktree," +
			"packed-refs,shallow,gc.pid,gc.log}.lock,gc.pid,packed-refs.new,{info,logs,objects,rebase-apply,rebase-merge,refs,reftable,sequencer}/**/*.lock}"),
		GitIndex:       pathglob.New("{,worktrees/*/}index"),
		GitSharedIndex: pathglob.New("{,worktrees/*/}sharedindex.*"),
	},
}

var knownStores = []*store{
	gitStore,
	{
		name: "SQLite", magic: "SQLite format 3\x00", extensions: []string{".db", ".db3", ".sqlite", ".sqlite3"},
		sidecars: []sidecar{{suffix: "-wal", role: Log, impliesGroup: true}, {suffix: "-shm", role: Transient}, {suffix: "-journal", role: Log}},
	},
	{
		name: "DuckDB", magic: "DUCK", magicOffset: 8, extensions: []string{".db", ".ddb", ".duckdb"},
		sidecars: []sidecar{{suffix: ".wal", role: Log}, {suffix: ".wal.checkpoint", role: Log}, {suffix: ".wal.recovery", role: Log}},
	},
	{
		name: "LMDB", magic: "\xde\xc0\xef\xbe", magicOffset: 16,
		sidecars: []sidecar{{mainSuffix: "data.mdb", suffix: "lock.mdb", role: Lock}, {suffix: "-lock", role: Lock}},
	},
	{
		name: "LevelDB or RocksDB", markers: [][]string{{"CURRENT", "MANIFEST-*"}},
		members: pathglob.New("{CURRENT,IDENTITY,LOG,LOG.old*,MANIFEST-*,OPTIONS-*,archive,[0-9]*.{log,ldb,sst,blob,dbtmp}}"),
		roles:   map[Role]*pathglob.Glob{Lock: pathglob.New("LOCK"), Transient: pathglob.New("{LOG,LOG.old*}")},
	},
	{
		name: "PostgreSQL", markers: [][]string{{"PG_VERSION", "global/"}, {"PG_VERSION", "base/"}},
		members: pathglob.New("{PG_VERSION,base,global,pg_*,postgresql*.conf,postmaster.*,backup_label*,tablespace_map*,*.signal}"),
		roles:   map[Role]*pathglob.Glob{Lock: pathglob.New("{postmaster.pid,.s.PGSQL.*.lock}"), Transient: pathglob.New("postmaster.opts")},
	},
	{
		name: "restic", markers: [][]string{{"config", "keys/", "data/", "snapshots/"}},
		members: pathglob.New("{config,data,index,keys,locks,snapshots}"),
		roles:   map[Role]*pathglob.Glob{Lock: pathglob.New("locks/*")},
	},
	{
		name:    "Chromium",
		markers: [][]string{{"Local State", "Default/"}, {"Local State", "Last Version"}, {"Local State", "SingletonLock@"}, {"SingletonLock@", "SingletonCookie@"}},
		members: pathglob.New("*"),
		roles:   map[Role]*pathglob.Glob{Lock: pathglob.New("{Singleton{Lock,Socket,Cookie},DevToolsActivePort}")},
	},
}

// isAt reports whether directory has the store's markers in tree.
func (s *store) isAt(tree manifest.Tree, directory string) bool {
	return slices.ContainsFunc(s.markers, func(markers []string) bool {
		return !slices.ContainsFunc(markers, func(marker string) bool { return !hasMarker(tree, directory, marker) })
	})
}

func hasMarker(tree manifest.Tree, directory, marker string) bool {
	target := manifest.JoinPath(directory, strings.TrimRight(marker, "/@*"))
	switch marker[len(marker)-1] {
	case '/':
		return tree.Get(target).Kind == manifest.Directory
	case '@':
		return tree.Get(target).Kind == manifest.Symlink
	case '*':
		for entry := range tree.Children(directory) {
			if strings.HasPrefix(entry.Path, target) {
				return true
			}
		}
		return false
	default:
		return tree.Get(target).Kind == manifest.File
	}
}

func (s *store) hasMagic(header []byte) bool {
	return s.magic != "" && len(header) > s.magicOffset && bytes.HasPrefix(header[s.magicOffset:], []byte(s.magic))
}

// ListLogPaths returns the paths that the logs and journals of a database at mainPath can have.
func ListLogPaths(mainPath string) (paths []string) {
	for _, s := range knownStores {
		for _, candidate := range s.sidecars {
			if candidate.role == Log {
				paths = append(paths, mainPath+candidate.suffix)
			}
		}
	}
	return paths
}

// ListMainPaths returns the paths of the databases of which sidecarPath would be a log or another file that is no lock.
func ListMainPaths(sidecarPath string) (paths []string) {
	for _, s := range knownStores {
		for _, candidate := range s.sidecars {
			if mainPath, ok := candidate.findMainName(sidecarPath); ok && candidate.role != Lock {
				paths = append(paths, mainPath)
			}
		}
	}
	return paths
}

// ListNamedMainPaths returns those of ListMainPaths that have a database's extension, and so form a group without a header.
func ListNamedMainPaths(sidecarPath string) []string {
	return slices.DeleteFunc(ListMainPaths(sidecarPath), func(mainPath string) bool { return !hasKnownExtension(mainPath) })
}

// MayBeMainFile reports whether entry has the size or the extension of a database's main file.
func MayBeMainFile(entry manifest.Entry) bool {
	return entry.Kind == manifest.File && (entry.Size > 0 && entry.Size%minPageSize == 0 || hasKnownExtension(entry.Path))
}

// findMainName returns the name of the main file of which name would be this sidecar.
func (s sidecar) findMainName(name string) (string, bool) {
	stem, ok := strings.CutSuffix(name, s.suffix)
	if !ok {
		return "", false
	}
	return stem + s.mainSuffix, manifest.ValidatePath(stem+s.mainSuffix) == nil
}

// endsSidecar is true for the last byte of each sidecar's suffix.
var endsSidecar = func() (isLastByte [256]bool) {
	for _, s := range knownStores {
		for _, candidate := range s.sidecars {
			isLastByte[candidate.suffix[len(candidate.suffix)-1]] = true
		}
	}
	return isLastByte
}()

// mayBeSidecar spares most names the comparison with each suffix.
func mayBeSidecar(name string) bool { return name != "" && endsSidecar[name[len(name)-1]] }
