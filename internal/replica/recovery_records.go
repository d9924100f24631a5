package replica

import (
	"errors"
	"io/fs"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// These files keep the observations that a later process needs for recovery. Each has the name of its format.
var (
	standbysFormat      = recordlog.Format{Name: "standbys", Version: 1}
	blockTimeLeadFormat = recordlog.Format{Name: "block-time-lead", Version: 1}
	standbyRoleFormat   = recordlog.Format{Name: "standby-role", Version: 1}
)

// blockTimeLeadTolerance is the largest change of the lead that causes no write.
const blockTimeLeadTolerance = 10 * time.Second

// blockTimeLead is how far the tip's time was ahead of the clock when the node finalized it, in nanoseconds.
type blockTimeLead uint64

func (l *blockTimeLead) Code(c *codec.Coder) { c.Uint64((*uint64)(l)) }

// standbyRole says that the home's process was a standby at a block, and has not been active since.
type standbyRole bool

func (s *standbyRole) Code(c *codec.Coder) { c.Bool((*bool)(s)) }

// loadRecord leaves value unchanged if the file is missing or damaged.
func (r *Replica) loadRecord(format recordlog.Format, value interface{ Code(*codec.Coder) }) error {
	path := r.joinPath(format.Name)
	payload, err := recordlog.ReadFile(r.config.FS, path, format)
	switch {
	case err == nil:
		return codec.Decode(payload, value)
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, recordlog.ErrDamaged):
		r.config.Logger.Warn("a recovery record is damaged; the node rebuilds it", "path", path)
		return r.config.FS.Remove(path)
	}
	return err
}

// storeRecord uses LaneDisk, so that payload is durable before the next signature or query reply.
func (r *Replica) storeRecord(format recordlog.Format, payload []byte) {
	r.Context.RunOrFail(loop.LaneDisk, func() error { return recordlog.WriteFile(r.config.FS, r.joinPath(format.Name), format, payload) }, nil)
}

// openStandbys loads the recent standbys. A process that starts during a partition cannot see those of the other side (rule 14).
func (r *Replica) openStandbys() error {
	var stored types.Bitmap
	err := r.loadRecord(standbysFormat, &stored)
	r.Peers.TrackStandbys(stored, func(nodes types.Bitmap) { r.storeRecord(standbysFormat, codec.Encode(&nodes)) })
	return err
}

func (r *Replica) openStandbyRole() error {
	// The process has not signed since nonVotingSince, which is zero if it could sign at the last block.
	nonVotingSince := r.Context.Now()
	r.Chain.Subscribe(func(finalized *ledger.Finalized) {
		role := r.Peers.Role()
		if role.CanVote() {
			nonVotingSince = time.Time{}
			return
		}
		if nonVotingSince.IsZero() {
			nonVotingSince = r.Context.Now()
		}
		isNewBlock := r.config.Genesis.SlotEnd(finalized.Block.Header.Slot).Sub(nonVotingSince) > r.Context.Slot+time.Duration(r.blockTimeLead)
		// Of two instances that start together, either can be a standby until the network has recovered.
		isStandby := role == peers.RoleStandby && (isNewBlock || r.Peers.HasActiveMajority())
		// A process keeps RoleSyncing if too little stake answers `duplicate`.
		hasOtherInstanceSigned := role == peers.RoleSyncing && isNewBlock && r.isKeyInEveryQuorum()
		if isStandby || hasOtherInstanceSigned {
			r.recordStandbyRole(true)
		}
	})
	return r.loadRecord(standbyRoleFormat, &r.wasStandby)
}

func (r *Replica) isKeyInEveryQuorum() bool {
	self, isRegistered := r.Peers.Self()
	set := r.Chain.Registry().Set
	return isRegistered && set.Find(self) != nil && set.ExceedsThird(set.Find(self).Stake)
}

func (r *Replica) recordStandbyRole(wasStandby standbyRole) {
	if wasStandby != r.wasStandby {
		r.wasStandby = wasStandby
		r.storeRecord(standbyRoleFormat, codec.Encode(&wasStandby))
	}
}

func (r *Replica) openBlockTimeLead() error {
	r.Chain.Subscribe(r.recordBlockTimeLead)
	return r.loadRecord(blockTimeLeadFormat, &r.blockTimeLead)
}

// recordBlockTimeLead lowers the lead only while the process is active. Otherwise the block may come from another node's backup (rule 12).
func (r *Replica) recordBlockTimeLead(finalized *ledger.Finalized) {
	lead := max(r.config.Genesis.SlotEnd(finalized.Block.Header.Slot).Sub(r.Context.Now()), 0)
	change := lead - time.Duration(r.blockTimeLead)
	hasDecreased := change < -blockTimeLeadTolerance || (change < 0 && lead == 0)
	if change > blockTimeLeadTolerance || (hasDecreased && r.Peers.Role() == peers.RoleActive) {
		r.blockTimeLead = blockTimeLead(lead)
		r.storeRecord(blockTimeLeadFormat, codec.Encode(&r.blockTimeLead))
	}
}
