package ledger

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// fingerprintBytes is the prefix of an IDDigest that approvedIDs keeps. A collision only
// refuses the member's own transaction, with a probability below 2^-47 per ID.
const fingerprintBytes = 8

// approvedIDs are the latest IDs of one member's transactions with types.Approvals. Approvals
// outlive the idWindow, so without them two files with a common ID could both pay it.
type approvedIDs struct {
	// generations[0] gets new IDs. When it is full, it displaces generations[1].
	generations [2]idGeneration
	// droppedDeadlineMilliseconds is the deadlineMilliseconds of the last displaced generation.
	droppedDeadlineMilliseconds uint64
}

type idGeneration struct {
	// fingerprints ascend. As a section, they are hashed only when they change.
	fingerprints section
	// deadlineMilliseconds bounds the deadline of all approvals that a block could have
	// included when the last ID was added.
	deadlineMilliseconds uint64
}

func (a *approvedIDs) code(c *codec.Coder) {
	for index := range a.generations {
		a.generations[index].fingerprints.code(c)
		c.Uint64(&a.generations[index].deadlineMilliseconds)
	}
	c.Uint64(&a.droppedDeadlineMilliseconds)
}

// findFingerprint returns the byte offset at which fingerprints has, or would have, digest.
func findFingerprint(fingerprints []byte, digest types.IDDigest) (offset int, exists bool) {
	index, exists := sort.Find(len(fingerprints)/fingerprintBytes, func(index int) int {
		return bytes.Compare(digest[:fingerprintBytes], fingerprints[index*fingerprintBytes:][:fingerprintBytes])
	})
	return index * fingerprintBytes, exists
}

func (a *approvedIDs) hasID(digest types.IDDigest) bool {
	_, isRecent := findFingerprint(a.generations[0].fingerprints.data, digest)
	_, isOlder := findFingerprint(a.generations[1].fingerprints.data, digest)
	return isRecent || isOlder
}

// getMaxUnsafeDeadline returns the last deadline of approvals that were usable together
// with those of a dropped ID, and so may repeat it.
func (a *approvedIDs) getMaxUnsafeDeadline() time.Time {
	return time.UnixMilli(int64(a.droppedDeadlineMilliseconds)).UTC()
}

// addIDs adds the primary IDs of raw, from a block that accepts deadlines up to maxDeadline.
func (a *approvedIDs) addIDs(raw *types.RawTransaction, maxDeadline time.Time, generationSize int) {
	if len(a.generations[0].fingerprints.data) >= generationSize*fingerprintBytes {
		a.droppedDeadlineMilliseconds = a.generations[1].deadlineMilliseconds
		a.generations = [2]idGeneration{1: a.generations[0]}
	}
	digests := make([]types.IDDigest, 0, raw.ItemCount)
	for _, item := range raw.PrimaryItems() {
		digests = append(digests, item.Digest())
	}
	slices.SortFunc(digests, func(left, right types.IDDigest) int { return bytes.Compare(left[:], right[:]) })

	remaining := a.generations[0].fingerprints.data
	merged := section{data: make([]byte, 0, len(remaining)+len(digests)*fingerprintBytes)}
	for _, digest := range digests {
		offset, _ := findFingerprint(remaining, digest)
		merged.data = append(append(merged.data, remaining[:offset]...), digest[:fingerprintBytes]...)
		remaining = remaining[offset:]
	}
	merged.data = append(merged.data, remaining...)
	merged.seal()
	a.generations[0] = idGeneration{fingerprints: merged, deadlineMilliseconds: uint64(maxDeadline.UnixMilli())}
}

// listSections returns the sections to which the registry section commits. In a snapshot
// they follow those of the state.
func (r *Registry) listSections() (sections []*section) {
	for memberIndex := range r.Members {
		generations := &r.Members[memberIndex].approvedIDs.generations
		for index := range generations {
			if fingerprints := &generations[index].fingerprints; fingerprints.sizeBytes > 0 {
				sections = append(sections, fingerprints)
			}
		}
	}
	return sections
}
