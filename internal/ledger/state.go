package ledger

import (
	"bytes"
	"crypto/sha256"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/base/parallel"
	"marlowe.example/marrow/internal/format/stateproof"
	"marlowe.example/marrow/types"
)

// maxIDBlocks exceeds the blocks of IDRetention at the shortest slot duration.
const maxIDBlocks = 1 << 16

// section is a byte string to which the state root commits by size and hash.
type section struct {
	data      []byte
	sizeBytes uint32
	hash      types.Hash
	// layout is set for the records of pages under Rules.HasSectionParts. hash is then that of directory.
	layout    *stateproof.RecordLayout
	directory stateproof.Directory
}

// selectLayout returns the section.layout for records with layout.
func selectLayout(rules *types.Rules, layout *stateproof.RecordLayout) *stateproof.RecordLayout {
	if !rules.HasSectionParts {
		return nil
	}
	return layout
}

// seal computes the commitment. It also drops spare capacity, since a section
// is retained for many blocks.
func (s *section) seal() {
	if cap(s.data) > len(s.data)+len(s.data)/32 {
		s.data = bytes.Clone(s.data)
	}
	preimage := s.data
	if s.layout != nil {
		s.directory = s.layout.BuildDirectory(s.data)
		preimage = s.directory
	}
	s.sizeBytes, s.hash = uint32(len(s.data)), sha256.Sum256(preimage)
}

// buildExcerpt returns what a proof of the ascending pageIndexes needs of a paged section.
func (s *section) buildExcerpt(pageIndexes []uint32) []byte {
	if s.layout == nil {
		return s.data
	}
	return s.directory.BuildExcerpt(s.data, pageIndexes)
}

func (s *section) code(c *codec.Coder) {
	c.Uint32(&s.sizeBytes)
	s.hash.Code(c)
}

// state is everything after one block except the balances themselves.
//
// Its root commits to the balances indirectly. Each block hashes one stripe of
// pages, so a stripe's hash is up to stripeCount-1 blocks old, and the deltas
// since then determine the current balances. This costs sequential hashing only,
// where a Merkle tree would rehash a path for every account that a block touches.
type state struct {
	// version is the Rules.ManifestVersion of registry.Version.
	version      types.ProtocolVersion
	genesisHash  types.Hash
	height, slot uint64
	registry     *Registry
	ids          idWindow
	open         *openIndex
	// stripes[k] and deltas[k] belong to the latest height that is k modulo stripeCount, or to genesis.
	// A stripe has page hashes. The manifest omits its size, and a snapshot its data.
	stripes, deltas [stripeCount]section

	// The remaining fields, and the hashes of this height, are set by seal.
	registrySection, participationSection section
	root                                  types.Hash
}

// Code defines the manifest: the preimage of the root, and a snapshot's first part.
func (s *state) Code(c *codec.Coder) {
	if s.version.Rules().HasVersionField {
		s.version.Code(c)
	}
	s.genesisHash.Code(c)
	codeIntegers(c, &s.height, &s.slot, &s.ids.forgottenHeight)
	s.registrySection.code(c)
	s.participationSection.code(c)
	for stripe := range stripeCount {
		s.stripes[stripe].hash.Code(c)
		s.deltas[stripe].code(c)
	}
	codec.SliceFunc(c, &s.ids.blocks, maxIDBlocks, func(block **idBlock) {
		if c.IsDecoding() {
			*block = new(idBlock)
		}
		codeIntegers(c, &(*block).height, &(*block).slot)
		(*block).digests.code(c)
	})
}

func (s *state) hashManifest() types.Hash { return types.HashInDomain("state", s) }

func (s *state) listFixedSections() []*section {
	sections := []*section{&s.registrySection, &s.participationSection}
	for stripe := range s.deltas {
		sections = append(sections, &s.deltas[stripe])
	}
	return sections
}

// listSections returns the sections in the order in which a snapshot has them.
func (s *state) listSections() []*section {
	sections := s.listFixedSections()
	for _, block := range s.ids.blocks {
		sections = append(sections, &block.digests)
	}
	return sections
}

// listAllSections also returns the sections to which the registry section commits.
func (s *state) listAllSections() []*section {
	return append(s.listSections(), s.registry.listSections()...)
}

func countSectionBytes(sections []*section) (sizeBytes int) {
	for _, section := range sections {
		sizeBytes += int(section.sizeBytes)
	}
	return sizeBytes
}

// seal computes the root, once. The state is immutable afterwards. balances with
// unflushed applied must be the balances of this state.
func (s *state) seal(balances *balanceTable, unflushed []*overlay) {
	if s.root != (types.Hash{}) {
		return
	}
	stripe := uint32(s.height % stripeCount)
	sealPages := func() {
		var stripeDeltas deltaList
		for _, layer := range unflushed {
			stripeDeltas = appendStripeDeltas(stripeDeltas, layer.deltas, stripe)
		}
		s.sealStripe(stripe, balances.hashStripe(stripe, stripeDeltas))
	}
	sealIDs := func() {
		if block := s.ids.findNewestBlock(s.height); block != nil {
			block.digests.seal()
		}
	}
	parallel.Run(len(s.deltas[stripe].data) >= minParallelItems*deltaBytes, s.deltas[stripe].seal, sealIDs, sealPages)
	if s.registry.Revision == s.height {
		s.registrySection.data = codec.Encode((*registryRecord)(s.registry))
		s.registrySection.seal()
	}
	s.participationSection.data = codec.Append(make([]byte, 0, s.participationSection.sizeBytes), (*participationRecord)(s.registry))
	s.participationSection.seal()
	s.root = s.hashManifest()
}

func (s *state) sealStripe(stripe uint32, pageHashes []byte) {
	s.stripes[stripe] = section{data: pageHashes, layout: selectLayout(s.version.Rules(), &stateproof.StripeRecords)}
	s.stripes[stripe].seal()
}

// setDeltas sets the unsealed deltas of stripe to a copy of deltas, in the order of the state's version.
func (s *state) setDeltas(stripe uint32, deltas deltaList) {
	rules, copyDeltas := s.version.Rules(), bytes.Clone
	if rules.HasSectionParts {
		copyDeltas = stateproof.SortDeltas
	}
	s.deltas[stripe] = section{data: copyDeltas(deltas), layout: selectLayout(rules, &stateproof.DeltaRecords)}
}

// adoptDeltas returns the deltas of the state's own block, which are in changes. It copies them once, after
// Finish, because that precedes a vote.
func (s *state) adoptDeltas(changes *overlay) deltaList {
	stripe := uint32(s.height % stripeCount)
	if !changes.isAdopted {
		s.setDeltas(stripe, changes.deltas)
		changes.isAdopted = true
	}
	return s.deltas[stripe].data
}

// divideSections converts the stripes and deltas of earlier blocks at the start of Rules.HasSectionParts.
func (s *state) divideSections() {
	for stripe := range uint32(stripeCount) {
		s.sealStripe(stripe, s.stripes[stripe].data)
		s.setDeltas(stripe, s.deltas[stripe].data)
		s.deltas[stripe].seal()
	}
}

// beginChild returns the unsealed state from which the block in slot starts.
func (s *state) beginChild(version types.ProtocolVersion, slot uint64, genesis *types.Genesis) *state {
	child, registry := *s, *s.registry
	child.height, child.slot, child.registry, child.root = s.height+1, slot, &registry, types.Hash{}
	registry.Height, registry.Slot = child.height, slot
	if version != s.registry.Version {
		// The layout of the registry section depends on the version.
		child.version, registry.Version = version.Rules().ManifestVersion, version
		registry.beginEdit()
	}
	if version.Rules().HasGovernance && !s.version.Rules().HasGovernance {
		registry.startGovernance(genesis)
	}
	if version.Rules().HasArchiveNodes && !s.version.Rules().HasArchiveNodes {
		registry.startArchiveNodes(genesis)
	}
	if version.Rules().HasItemKinds && !s.registry.Rules().HasItemKinds {
		registry.Version5Time = genesis.SlotEnd(slot)
	}
	if version.Rules().HasIncarnations && !s.version.Rules().HasIncarnations {
		registry.Parameters.MassRestartPercent = types.DefaultMassRestartPercent
	}
	if version.Rules().HasSectionParts && !s.version.Rules().HasSectionParts {
		child.divideSections()
	}
	child.ids.dropExpired(version.Rules(), child.height, slot, genesis.SlotDuration())
	return &child
}

// buildGenesisState returns the state at height 0 of a valid genesis.
func buildGenesisState(genesis *types.Genesis, balances *balanceTable) *state {
	registry := newRegistry()
	for _, member := range genesis.ListMembers() {
		registry.addMember(Member{
			Name: member.Name, OwnerKey: member.OwnerKey, PaymentKeys: member.PaymentKeys,
			DecryptionKey: genesis.DecryptionKeys[member.Name], OwnerHolders: genesis.OwnerHolders[member.Name],
			AccountCount: member.AccountCount, genesisAccounts: member.AccountCount, genesisIndex: registry.balanceCount,
		})
		registry.balanceCount += member.AccountCount
	}
	for _, observer := range genesis.ListObservers() {
		registry.addObserver(Observer{Member: observer.Member, Node: Node{TransportKey: observer.TransportKey, Addresses: observer.Addresses}})
	}
	for _, validator := range genesis.Validators {
		registry.addValidator(Validator{
			Member: validator.Member, Key: validator.Key, TransportKey: validator.TransportKey,
			Addresses: validator.Addresses, Status: StatusActive, Bonded: validator.Deposit,
			Incarnation: IncarnationEntry{Incarnation: types.Incarnation{ID: validator.Incarnation}},
		})
	}
	registry.Set = genesis.ValidatorSet()
	registry.finishEdit()
	registry.Version, registry.Parameters = genesis.ProtocolVersion(), genesis.Parameters()
	registry.Version5Time = genesis.Version5Time
	if registry.Rules().HasGovernance {
		registry.startGovernance(genesis)
	}
	if registry.Rules().HasArchiveNodes {
		registry.startArchiveNodes(genesis)
	}
	s := &state{version: registry.Rules().ManifestVersion, genesisHash: genesis.Hash(), registry: registry, open: newOpenIndex()}
	for stripe := range uint32(stripeCount) {
		s.sealStripe(stripe, balances.hashStripe(stripe, nil))
		s.setDeltas(stripe, nil)
		s.deltas[stripe].seal()
	}
	return s
}
