package types

import (
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
)

// RoundsPerEra is the distance between the anchors of consecutive eras.
const RoundsPerEra = 10_000_000_000

// View numbers one leader's attempt to finalize one block. View v owns rounds
// 2v and 2v+1.
type View uint64

// FirstView returns the view in which era starts. Nobody signs a link in it.
func FirstView(era uint64) View { return View(era*(RoundsPerEra/2) + 1) }

// Era returns the era that contains the view.
func (v View) Era() uint64 { return uint64(v) / (RoundsPerEra / 2) }

// Round returns the view's first round, in which its block is justified.
func (v View) Round() uint64 { return 2 * uint64(v) }

// Code defines the binary layout.
func (v *View) Code(c *codec.Coder) { c.Uint64((*uint64)(v)) }

// TimeoutMessage returns the bytes that a validator signs to leave the view.
func (v View) TimeoutMessage(genesisHash Hash) []byte {
	return EncodeInDomain("timeout", &genesisHash, &v)
}

// Checkpoint is a block in a round.
type Checkpoint struct {
	Round uint64 `json:"round,string"`
	Hash  Hash   `json:"hash"`
}

// Code defines the binary layout.
func (p *Checkpoint) Code(c *codec.Coder) {
	c.Uint64(&p.Round)
	p.Hash.Code(c)
}

// Link is the subject of a vote or an approval.
type Link struct {
	Source Checkpoint `json:"source"`
	Target Checkpoint `json:"target"`
}

// NewFinalizingLink returns the link whose certificate finalizes justified.
func NewFinalizingLink(justified Checkpoint) Link {
	return Link{Source: justified, Target: Checkpoint{Round: justified.Round + 1, Hash: justified.Hash}}
}

// Validate reports a link whose source round is not below its target round.
func (l Link) Validate() error {
	if l.Source.Round >= l.Target.Round {
		return fmt.Errorf("source round %d is not below target round %d", l.Source.Round, l.Target.Round)
	}
	return nil
}

// View returns the view that owns the target round.
func (l Link) View() View { return View(l.Target.Round / 2) }

// IsFinalizing reports whether the link has the form (2v, B) -> (2v+1, B).
func (l Link) IsFinalizing() bool {
	return l.Source.Round%2 == 0 && l == NewFinalizingLink(l.Source)
}

func (l Link) String() string { return fmt.Sprintf("%d -> %d", l.Source.Round, l.Target.Round) }

// Code defines the binary layout.
func (l *Link) Code(c *codec.Coder) {
	l.Source.Code(c)
	l.Target.Code(c)
}

// VoteMessage returns the bytes of a vote, the only slashable message.
func (l Link) VoteMessage(genesisHash Hash) []byte {
	return EncodeInDomain("vote", &genesisHash, &l)
}

// ApprovalMessage returns the bytes of an approval, which is never slashable.
func (l Link) ApprovalMessage(genesisHash Hash) []byte {
	return EncodeInDomain("approval", &genesisHash, &l)
}

// Conflict names the slashing rule that two links break.
type Conflict string

// The results of FindConflict.
const (
	NoConflict   Conflict = ""
	DoubleVote   Conflict = "double_vote"
	SurroundVote Conflict = "surround_vote"
)

// FindConflict is the slashing rule: it reports how votes for both links by
// one key conflict. The order of the arguments does not matter.
func FindConflict(first, second Link) Conflict {
	switch {
	case first == second:
		return NoConflict
	case first.Target.Round == second.Target.Round:
		return DoubleVote
	case first.surrounds(second) || second.surrounds(first):
		return SurroundVote
	default:
		return NoConflict
	}
}

func (l Link) surrounds(inner Link) bool {
	return l.Source.Round < inner.Source.Round && inner.Target.Round < l.Target.Round
}
