// Package format holds the versions of the replicated state. Its subpackages define the stored formats.
package format

// A StateVersion names the commands, rules and records of the replicated state.
//
// The log holds the active version, which only rises, and only once every member's build supports the new one.
// Replicas of two builds therefore stay equal if two rules hold:
//
//  1. Apply follows a rule of a version only while that version is active.
//  2. A sender uses a command or field of a version only after it has seen that version active.
//     An older replica would ignore the field, or refuse the command and go on.
type StateVersion = uint32

const (
	// StateVersion1 is the version of the first release, and of an empty state.
	StateVersion1 StateVersion = 1
	// StateVersion2 covers every command and field whose comment in proto/ says "Since version 2".
	StateVersion2 StateVersion = 2
	// StateVersion3 covers every command, field and rule whose comment says "Since version 3".
	StateVersion3 StateVersion = 3
	// StateVersion4 covers every command, field and rule whose comment says "Since version 4".
	StateVersion4 StateVersion = 4
	// StateVersion5 covers every command, field and rule whose comment says "Since version 5".
	StateVersion5 StateVersion = 5
	// OldestStateVersion is the oldest version whose rules this build has. It reads an older state, and raises its version before any other command.
	OldestStateVersion = StateVersion3
	// NewestStateVersion is the newest version that this build supports.
	NewestStateVersion = StateVersion5
)

// IntermediateRelease has the rules of every version up to OldestStateVersion. It is the oldest release that runs beside this build.
const IntermediateRelease = "53cc2b5"

// PreviousRelease is the last release. Its newest version is StateVersion4.
const PreviousRelease = "6d97976"

// ReusedRequestMessage ends storage's refusal of a known request ID with other bytes. Below StateVersion5 a leader's encoding can cause that.
const ReusedRequestMessage = "was already used for another operation"
