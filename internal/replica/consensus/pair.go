package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"time"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/replica/consensus/fencing"
	"marlowe.example/marrow/internal/replica/loop"
	"marlowe.example/marrow/internal/replica/peers"
	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// partnerProbeTimeoutCount probe timeouts without a presence make the other host absent. The unregistered
// host of a pair probes once per timeout.
const partnerProbeTimeoutCount = 4

// pairEndBlockCount blocks that an active process finalizes end a pair whose file the operator has deleted.
const pairEndBlockCount = 2

var pairRecordFormat = recordlog.Format{Name: "partner", Version: 1}

// pairRecord says that a host has been connected to another instance of its key, while the ledger listed one address.
type pairRecord struct {
	// node is the key's index. A copy of another validator's data has another.
	node types.NodeID
	// height is the highest one that either instance had finalized.
	height uint64
}

func (r *pairRecord) Code(c *codec.Coder) {
	r.node.Code(c)
	c.Uint64(&r.height)
}

// partnerWaiver is the effect of a confirmation on a pair. It holds for one incarnation, and at most in one era.
type partnerWaiver struct {
	id          types.IncarnationID
	era         uint64
	confirmedAt time.Duration
}

// pairEnding is the operator's statement, by deleting the file of the pairRecord, that the other host is disabled.
// That host may have finalized blocks before, so the pair lasts until this one has finalized a later block.
type pairEnding struct {
	startTime time.Time
	// endHeight is zero while the process is not active.
	endHeight uint64
}

// pairState decides whether the own key is a pair, and which instance is the partner (rule 14).
type pairState struct {
	*core
	durable *durableState
	roster  *fencing.Roster
	// ending and waiver can be nil.
	ending *pairEnding
	waiver *partnerWaiver
	// listedHeight, unless zero, is the last own height at which the ledger has listed a second address.
	listedHeight uint64
}

// loadRecord counts a damaged record as one of the own key, and that of another key as a deleted one.
func (p *pairState) loadRecord() error {
	own, isKnown := p.tip.FindNodeByKey(p.TransportKey.PublicKey())
	record := new(pairRecord)
	payload, err := recordlog.ReadFile(p.FS, p.PartnerPath, pairRecordFormat)
	if err == nil {
		err = codec.Decode(payload, record)
	}
	switch {
	case errors.Is(err, recordlog.ErrDamaged):
		p.ctx.Logger.Warn("the record of the failover pair is damaged; the key counts as a pair", "path", p.PartnerPath)
		p.durable.pairRecord = &pairRecord{node: own.ID, height: p.tip.Height}
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("read %s: %w", p.PartnerPath, err)
	case err == nil && (!isKnown || record.node == own.ID):
		p.durable.pairRecord = record
	case p.durable.hadPairRecord:
		p.ctx.Logger.Warn("the record of the failover pair was deleted or replaced; the pair ends once this node is active and has finalized new blocks",
			"path", p.PartnerPath)
		// The record's height is lost, so no block that lists a second address may delete it.
		p.durable.pairRecord, p.ending = &pairRecord{node: own.ID, height: math.MaxUint64}, &pairEnding{startTime: p.ctx.Now()}
	}
	return nil
}

func (p *pairState) hasRecord() bool {
	return p.durable.pairRecord != nil && p.Peers.IsSelf(p.durable.pairRecord.node)
}

// isPaired reports whether the own key has a second host, as far as this one knows. A standby
// of a release without pairRecord has only its mark.
func (p *pairState) isPaired() bool {
	own := p.findOwnValidator()
	return own != nil && (len(own.Addresses) > 1 || p.hasRecord() || p.signerState.IsMarkedStandby)
}

// needsPartner reports whether the own approvals of a mass restart need those of the other host.
func (p *pairState) needsPartner() bool {
	return p.isPaired() && !p.hasWaiver()
}

// hasWaiver reports whether a confirmation lets this host of a pair approve a mass restart alone.
func (p *pairState) hasWaiver() bool {
	return p.waiver != nil && p.waiver.id == p.signerState.ID && p.waiver.era == p.tip.Set.Era() && p.isPaired()
}

// recordConfirmation takes the operator's statement that no other host of the key can resume.
func (p *pairState) recordConfirmation() {
	if _, isConnected := p.findPartner(); !isConnected {
		p.waiver = &partnerWaiver{id: p.signerState.ID, era: p.tip.Set.Era(), confirmedAt: p.ctx.Elapsed()}
	}
}

// advance keeps the record while only this host knows of the pair. Once the ledger lists the second
// address, the record is deleted, so that the removal of that address ends the pair.
func (p *pairState) advance() {
	own := p.findOwnValidator()
	isListed := len(own.Addresses) > 1
	if isListed {
		if p.listedHeight = p.tip.Height; p.durable.pairRecord != nil && p.tip.Height >= p.durable.pairRecord.height {
			p.replaceRecord(nil)
			p.ctx.RunOrFail(loop.LaneDisk, p.deleteRecord, nil)
		}
	}
	for _, other := range p.Peers.Pairs.ListInstances(own.Index) {
		if p.waiver != nil && other.HeardAt > p.waiver.confirmedAt {
			p.waiver = nil
		}
		// A stopped standby's connection can outlast the removal of its address.
		if !isListed && (!p.hasRecord() || p.ending != nil) && (p.listedHeight == 0 || other.Height > p.listedHeight) && other.HasStated {
			p.storeRecord(&pairRecord{node: own.Index, height: max(p.tip.Height, other.Height)})
		}
	}
	p.advanceEnding()
}

// advanceEnding also compares the tip's slot with the start, because a late peer can deliver older blocks to an active process.
func (p *pairState) advanceEnding() {
	switch ending := p.ending; {
	case ending == nil:
	case p.Peers.Role() != peers.RoleActive:
		ending.endHeight = 0
	case ending.endHeight == 0:
		ending.endHeight = p.tip.Height + pairEndBlockCount
	case p.tip.Height >= ending.endHeight && p.ctx.Genesis.SlotEnd(p.tip.Slot).After(ending.startTime):
		p.ctx.Logger.Info("the failover pair has ended", "height", p.tip.Height)
		p.replaceRecord(nil)
	}
}

// replaceRecord stores with the watermarks whether record is nil.
func (p *pairState) replaceRecord(record *pairRecord) {
	p.durable.pairRecord, p.ending = record, nil
	p.durable.storeAndSign(signer.Request{}, nil)
}

func (p *pairState) storeRecord(record *pairRecord) {
	p.ctx.Logger.Warn("another host runs this node's key, and the ledger lists no second address; "+
		"mass restarts need both hosts until the pair is ended", "path", p.PartnerPath)
	payload := codec.Encode(record)
	p.ctx.RunOrFail(loop.LaneDisk, func() error { return recordlog.WriteFile(p.FS, p.PartnerPath, pairRecordFormat, payload) }, nil)
	p.replaceRecord(record) // After the file, whose absence would otherwise ask for the end of the pair.
}

func (p *pairState) deleteRecord() error {
	if err := p.FS.Remove(p.PartnerPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return recordlog.SyncDirectory(p.FS, p.FS.PathDir(p.PartnerPath))
}

// findPartner returns the connected instance of the own key that can store approvals. A restart
// can leave the connection of its predecessor, which is silent.
func (p *pairState) findPartner() (partner fencing.Process, isFound bool) {
	heardAfter := p.ctx.Elapsed() - partnerProbeTimeoutCount*p.Peers.Probes.GetTimeout()
	for _, instance := range p.Peers.Pairs.ListInstances(p.Peers.SelfPeer().Node) {
		other := p.roster.Describe(instance)
		isCurrent := other.Height+p.ctx.Tuning().Fencing.MaxLagBlocks >= p.tip.Height
		if other.Notice != nil && other.Pair.NeedsPartner && isCurrent && other.HeardAt > heardAfter {
			partner, isFound, heardAfter = other, true, other.HeardAt
		}
	}
	return partner, isFound
}

// buildNotice returns what leaders must know of the pair.
func (p *pairState) buildNotice() (notice fencing.PairNotice) {
	if notice.NeedsPartner = p.needsPartner(); notice.NeedsPartner {
		if partner, isFound := p.findPartner(); isFound {
			notice.Partner = partner.Notice.ID
		}
	}
	return notice
}
