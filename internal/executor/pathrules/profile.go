package pathrules

import (
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

// agentOutputDirectories hold dependencies, builds, coverage reports and caches. Sources can have such a name too, but Git does not ignore those.
var agentOutputDirectories = slices.Concat(packageDirectories, []string{
	"*.egg-info", "dist", "build", "target", ".next", ".nuxt", ".svelte-kit", "_build",
	"coverage", "htmlcov", ".nyc_output",
	".cache", ".turbo", ".parcel-cache", ".gradle", ".mypy_cache", ".ruff_cache", ".hypothesis",
})

// agentOutputFiles are written beside the sources by each install, test, build or lint. Libraries often ignore their lock files.
var agentOutputFiles = []string{
	"Cargo.lock", "package-lock.json", "pnpm-lock.yaml", "yarn.lock", "uv.lock", "poetry.lock", "coverage.xml", ".eslintcache", "*.tsbuildinfo",
}

// agentOutputDatabases are SQLite files of coverage.py and mypy. A database is an atomic group and so never regenerable: any two jobs would conflict.
var agentOutputDatabases = []string{".coverage", "**/.mypy_cache/**/*.db"}

// notesDirectory is anchored, because a package of sources can have that name.
const notesDirectory = "/memory/"

// huskyDirectory is written by each npm install of a project that uses husky. It ignores itself, so no .gitignore of the base need cover it.
const huskyDirectory = "**/.husky/_/"

// ExpandProfile returns the rules of the profile with name, or nil for "". A workspace stores the rules and not the name, so a later release changes none.
func ExpandProfile(name string) (*pb.PathRules, error) {
	if name == "" {
		return nil, nil
	} else if name != "agent" {
		return nil, apierror.New(apierror.InvalidArgument, "the profile is %.100q, expected agent", name)
	}
	rules := &pb.PathRules{GitCheckout: GitCheckoutPrivate, GitShared: []string{notesDirectory}, Regenerable: []string{huskyDirectory}, Merge: []*pb.MergeRule{
		{Glob: "*.md", Mode: string(MergeUnion)}, {Glob: "*.jsonl", Mode: string(MergeUnion)}, {Glob: "*.json", Mode: string(MergeJSON)},
		{Glob: "**/{" + strings.Join(agentOutputDirectories, ",") + "}/**/*.{md,jsonl,json}", Mode: string(MergeNone)},
	}}
	rules.Exclude = slices.Clone(agentOutputDatabases)
	for _, directory := range agentOutputDirectories {
		rules.RegenerableIfIgnored = append(rules.RegenerableIfIgnored, directory+"/")
	}
	rules.RegenerableIfIgnored = append(rules.RegenerableIfIgnored, agentOutputFiles...)
	return rules, nil
}
