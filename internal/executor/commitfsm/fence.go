package commitfsm

import (
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
)

// A Fence is the set of reasons for which a mount may neither commit to its workspace nor rebase. Each reason is an error code.
// It is stored as it is, in the mount's record and in its checkpoints. The empty Fence is that of an ordinary mount.
//
// Invariants:
//
//   - A second reason never replaces the first, so accepting one cannot lift another.
//   - An operation that is refused lifts nothing.
//   - No flag accepts a reason that this release does not know.
type Fence []string

// FenceRequest has the flags of a commit or rebase that concern a Fence.
type FenceRequest struct {
	// IsToFork passes every fence and lifts none, because a new workspace overwrites nothing.
	IsToFork          bool
	AcceptsSuperseded bool
	AcceptsTornFiles  bool
}

type fenceReason struct {
	code  apierror.Code
	cause string
	// acceptance is the advice that names the flag which lifts the reason, or empty if there is none.
	acceptance string
}

// fenceReasons is in descending order of precedence.
var fenceReasons = []fenceReason{
	{apierror.HistoryLost, "storage recovered from a loss, and lacks a generation that the mount has read or committed", ""},
	{
		apierror.BaseDamaged,
		"its machine or file system has restarted, and no orderly stop of the executor recorded its present content, so its uncommitted files may be incomplete",
		"check its files, and pass --accept-torn-files to `snapws commit` or `snapws rebase`",
	},
	{
		apierror.Superseded, "another copy of its checkpoint has committed, or may have, so a merge could apply the checkpointed changes twice",
		"run `snapws commit --accept-superseded`, which merges no file",
	},
}

// Has reports whether reason is in f.
func (f Fence) Has(reason apierror.Code) bool { return slices.Contains(f, string(reason)) }

// Add returns f with reason. It does not modify f.
func (f Fence) Add(reason apierror.Code) Fence {
	if f.Has(reason) {
		return f
	}
	return append(slices.Clone(f), string(reason))
}

// Remove returns f without reason. It does not modify f.
func (f Fence) Remove(reason apierror.Code) Fence {
	return slices.DeleteFunc(slices.Clone(f), func(other string) bool { return other == string(reason) })
}

// GetCode returns the reason that takes precedence, or "" if f is empty.
func (f Fence) GetCode() apierror.Code {
	for _, reason := range fenceReasons {
		if f.Has(reason.code) {
			return reason.code
		}
	}
	if len(f) > 0 {
		return apierror.Code(f[0])
	}
	return ""
}

// Pass returns the fence to store before request executes on the mount at directory, or f and the refusal of request.
func (f Fence) Pass(request FenceRequest, directory string) (Fence, error) {
	if request.IsToFork {
		return f, nil
	}
	remaining := f
	if request.AcceptsSuperseded {
		remaining = remaining.Remove(apierror.Superseded)
	}
	if request.AcceptsTornFiles {
		remaining = remaining.Remove(apierror.BaseDamaged)
	}
	if len(remaining) > 0 {
		return f, remaining.NewError(directory)
	}
	return nil, nil
}

// NewError returns the refusal of the mount at directory, which names every cause and the ways out. f must not be empty.
func (f Fence) NewError(directory string) error {
	var causes, acceptances []string
	for _, code := range f {
		reason := fenceReason{cause: "a later release fenced it as " + code}
		if index := slices.IndexFunc(fenceReasons, func(known fenceReason) bool { return string(known.code) == code }); index >= 0 {
			reason = fenceReasons[index]
		}
		causes, acceptances = append(causes, reason.cause), append(acceptances, reason.acceptance)
	}
	advice := "Save them as a new workspace with `snapws commit --to-fork NAME`, or drop them with `snapws unmount --discard`"
	if !slices.Contains(acceptances, "") {
		advice += ". To commit them to this workspace, " + strings.Join(acceptances, ", and ")
	}
	return apierror.New(f.GetCode(), "the mount at %q is fenced: %s. It keeps its changes. %s", directory, strings.Join(causes, "; and "), advice)
}
