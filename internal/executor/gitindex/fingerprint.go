package gitindex

import (
	"crypto/sha256"
	"crypto/subtle"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// A contentID identifies the bytes of a file or symbolic link. The zero value stands for an unknown content.
type contentID [16]byte

func computeContentID(file manifest.Entry) contentID {
	if len(file.Chunks) == 1 {
		return contentID(file.Chunks[0][:])
	}
	input := append([]byte{byte(file.Kind)}, file.Target...)
	for _, hash := range file.Chunks {
		input = append(input, hash[:]...)
	}
	sum := sha256.Sum256(input)
	return contentID(sum[:])
}

// A fingerprint is proof that a file is clean. The zero value proves nothing. There are two kinds:
//
//   - A hashed one has only content, which is the bytes of the entry's blob. It holds while no attribute makes Git convert the file.
//   - A recorded one says that Git took content for clean, possibly after a conversion. It holds while the file keeps its time and attributes.
type fingerprint struct {
	content contentID
	// modifiedTime is encoded as in an index.
	modifiedTime uint64
	// attributesDigest is a valid count of nanoseconds, and not zero in a recorded fingerprint.
	attributesDigest uint32
}

func (c *checkout) newRecordedFingerprint(position int) fingerprint {
	file := c.files[position]
	return fingerprint{computeContentID(file), encodeTime(file.ModifiedNanos), 1 + c.attributes[position].digest%(1e9-1)}
}

// isProvedClean reports whether proof holds for the file at position.
func (c *checkout) isProvedClean(position int, proof fingerprint) bool {
	if !c.files[position].Exists() {
		return false
	}
	recorded := c.newRecordedFingerprint(position)
	return proof == recorded || proof == fingerprint{content: recorded.content} && !c.attributes[position].mayConvert
}

// getFingerprint decodes the stat fields. Those of the device, inode, user and group have the exclusive or of the content and the object ID.
// The change time has modifiedTime. The modification time has attributesDigest and zero seconds, so Git never takes it for a file's.
func (e entry) getFingerprint() fingerprint {
	proof := fingerprint{modifiedTime: bigEndian.Uint64(e.record[changedOffset:]), attributesDigest: e.getField(modifiedOffset + 4)}
	copy(proof.content[copy(proof.content[:], e.record[deviceOffset:modeOffset]):], e.record[uidOffset:sizeOffset])
	if proof.content == (contentID{}) || e.getField(modifiedOffset) != 0 || proof.attributesDigest == 0 && proof.modifiedTime != 0 {
		return fingerprint{}
	}
	subtle.XORBytes(proof.content[:], proof.content[:], e.objectID)
	return proof
}

func (e entry) setFingerprint(proof fingerprint, size uint32) {
	e.clearStat()
	e.setField(sizeOffset, size)
	if content := proof.content; content != (contentID{}) {
		subtle.XORBytes(content[:], content[:], e.objectID)
		copy(e.record[uidOffset:sizeOffset], content[copy(e.record[deviceOffset:modeOffset], content[:]):])
		bigEndian.PutUint64(e.record[changedOffset:], proof.modifiedTime)
		e.setField(modifiedOffset+4, proof.attributesDigest)
	}
}
