package check

import (
	"errors"
	"fmt"
	"maps"
	"math/big"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

const (
	initialStake   = 100
	initialBalance = 1_000_000
	// abstainer signs no certificate of the chain.
	abstainer, withdrawer, offender types.NodeID = 4, 5, 6
)

// plan describes a synthetic run. Times are in slots since genesis.
type plan struct {
	validatorCount, shardCount, accountsPerShard int
	requestsPerBlock, transfersPerRequest        int
	slotCount                                    uint64
	// Half of the nodes are paused after the block of pauseSlot, and resume at resumeSlot.
	pauseSlot, resumeSlot, nextBlockSlot uint64
	// Node 0 is killed at killSlot, and its standby is active from takeoverSlot.
	killSlot, takeoverSlot float64
	// The evidence against offender is shown just after the block of evidenceSlot.
	evidenceSlot                   float64
	penaltiesByHeight              map[uint64]types.NodeID
	withdrawalHeight, payoutHeight uint64
	// A single shard has spareAccountCount further accounts of each member, which only script uses.
	spareAccountCount int
	script            script
	// afterBlock, unless nil, is called after each block, and may remove the transfers from the fixture.
	afterBlock func(*fixture)
}

// newPlan returns a run that meets each deadline with less than a slot to spare.
func newPlan() *plan {
	return &plan{
		validatorCount: 7, shardCount: 1, accountsPerShard: 4, requestsPerBlock: 3, transfersPerRequest: 1, slotCount: 38,
		pauseSlot: 18, resumeSlot: 25, nextBlockSlot: 28, killSlot: 30, takeoverSlot: 34.5,
		evidenceSlot: 3, penaltiesByHeight: map[uint64]types.NodeID{9: offender}, withdrawalHeight: 2, payoutHeight: 16,
	}
}

// shardFixture has the streams that differ between shards.
type shardFixture struct {
	sequenceCount    int
	transactions     []record.Transaction
	requests         []record.Request
	lookups          []record.Lookup
	entries          []record.Entry
	finalReceipts    []record.FinalReceipt
	notices          []record.Notice
	opening, closing []record.Balances
}

// fixture is a history in memory, with real signatures.
type fixture struct {
	*plan
	*verifier
	shard
	shards   []shardFixture
	statuses []record.StatusSample
	votes    []record.Vote
	proofs   []record.Proof
	blocks   []client.Block

	set       *validatorSet
	deposits  map[types.NodeID]uint64
	changes   map[types.Account]uint64
	penalties []client.Penalty
	// scriptedPositions has the position of each item of script, by ID.
	scriptedPositions map[string]position
}

func getMemberName[T int | types.NodeID](index T) string { return "member" + strconv.Itoa(int(index)) }

func (f *fixture) getTime(slots float64) record.Time {
	return record.NewTime(f.genesis.Time).Add(time.Duration(slots*float64(f.genesis.SlotMilliseconds)) * time.Millisecond)
}

func (f *fixture) newExchange(node int, slots float64) record.Exchange {
	return record.Exchange{Node: node, Sent: f.getTime(slots), Answered: f.getTime(slots)}
}

// signLink uses i+1 as the private key of validator i.
func (f *fixture) signLink(link types.Link, signers ...types.NodeID) types.Aggregate {
	var sum int64
	for _, signer := range signers {
		sum += int64(signer) + 1
	}
	point, _ := f.hashVote(link)
	signature := point.ScalarMultiplication(&point, big.NewInt(sum)).Bytes()
	return types.Aggregate{Link: link, Multisignature: types.Multisignature{Signers: types.NewBitmap(signers...), Signature: signature}}
}

func newLink(source, target uint64) types.Link {
	return types.Link{Source: types.Checkpoint{Round: source}, Target: types.Checkpoint{Round: target}}
}

// signEvidence uses rounds above those of the chain.
func (f *fixture) signEvidence(validator types.NodeID) types.Evidence {
	const round = 1 << 50
	return types.Evidence{First: f.signLink(newLink(round, round+3), validator), Second: f.signLink(newLink(round+1, round+2), validator)}
}

func (f *fixture) signHeader(header types.Header, signers ...types.NodeID) *types.FinalityProof {
	justified := types.Checkpoint{Round: 2 * uint64(header.View), Hash: hashHeader(&header)}
	return &types.FinalityProof{Justification: types.Justification{Header: header, Certificates: []types.Aggregate{
		f.signLink(types.Link{Source: types.Checkpoint{Round: header.SourceRound, Hash: header.ParentHash}, Target: justified}, signers...),
		f.signLink(types.Link{Source: justified, Target: types.Checkpoint{Round: justified.Round + 1, Hash: justified.Hash}}, signers...),
	}}}
}

func (f *fixture) showVotes(slots float64, votes ...types.Aggregate) {
	f.submissions = append(f.submissions, record.Submission{
		Exchange: f.newExchange(1, slots), Request: client.EvidenceRequest{Votes: votes},
		Response: &client.EvidenceResponse{Votes: slices.Repeat([]client.EvidenceResult{{Status: "stored"}}, len(votes))},
	})
}

func buildFixture(p *plan) *fixture {
	f := &fixture{plan: p, shards: make([]shardFixture, p.shardCount), deposits: map[types.NodeID]uint64{}, changes: map[types.Account]uint64{}}
	f.scriptedPositions = map[string]position{}
	f.genesis = types.Genesis{Time: time.Unix(1_800_000_000, 0), SlotMilliseconds: 2000, UnbondingBlocks: 2, MaxBlockTransfers: 600_000}
	f.Manifest = &record.Manifest{
		Version: record.Version, Start: f.getTime(0), Finish: f.getTime(float64(p.slotCount) + 0.5),
		End:                   f.getTime(float64(p.slotCount) + 0.5),
		MisbehavingValidators: []types.NodeID{offender}, HasFaultTimeline: true,
	}
	for validator := range types.NodeID(p.validatorCount) {
		key := new(curve.G1Affine).ScalarMultiplicationBase(big.NewInt(int64(validator) + 1)).Bytes()
		f.genesis.Validators = append(f.genesis.Validators, types.GenesisValidator{Member: getMemberName(validator), Key: key, Deposit: initialStake})
		f.Nodes, f.deposits[validator] = append(f.Nodes, record.Node{Validator: validator}), initialStake
	}
	f.Nodes = append(f.Nodes, record.Node{Validator: 0})
	f.verifier = newVerifier(&f.genesis)
	f.set = f.sets[0][0]
	f.Opening = f.readState(func(s *shardFixture) *[]record.Balances { return &s.opening })
	for slot := range p.slotCount + 1 {
		if slot > 0 && (slot <= p.pauseSlot || slot >= p.nextBlockSlot) {
			f.appendBlock(slot)
			if p.afterBlock != nil {
				p.afterBlock(f)
			}
		}
		f.sampleStatuses(float64(slot) + 0.1)
		f.sampleStatuses(float64(slot) + 0.6)
	}
	f.Closing = f.readState(func(s *shardFixture) *[]record.Balances { return &s.closing })
	f.addParameterChange()
	evidence := f.signEvidence(offender)
	f.showVotes(p.evidenceSlot+0.2, evidence.First, evidence.Second)
	f.processEvents = []record.ProcessEvent{{Time: f.getTime(p.killSlot), State: record.ProcessKilled}}
	for node := 1; node <= p.validatorCount/2; node++ {
		f.pauseNode(node, float64(p.pauseSlot)+0.2, float64(p.resumeSlot))
	}
	return f
}

func (f *fixture) pauseNode(node int, begin, end float64) {
	f.processEvents = append(f.processEvents,
		record.ProcessEvent{Time: f.getTime(begin), Node: node, State: record.ProcessPaused}, record.ProcessEvent{Time: f.getTime(end), Node: node, State: record.ProcessResumed})
}

func (f *fixture) sampleStatuses(slots float64) {
	tip := f.getTip()
	for node := range f.Nodes {
		sample := record.StatusSample{Exchange: f.newExchange(node, slots), Status: &client.Status{
			ReplicaStatus: client.ReplicaStatus{State: client.StateActive, ConnectedStakeRatio: 1}, IsReady: true, GenesisHash: f.genesisHash,
			Finalized: client.FinalizedBlock{Height: tip.Height, Hash: tip.Hash, Slot: tip.Header.Slot, Era: getEra(&tip.Header)},
		}}
		isPaused := node >= 1 && node <= f.validatorCount/2 && slots > float64(f.pauseSlot)+0.2 && slots < float64(f.resumeSlot)
		if isPaused || (node == 0 && slots > f.killSlot) {
			sample.Status, sample.Error = nil, "timeout"
		} else if node == f.validatorCount && slots < f.takeoverSlot {
			sample.Status.State = client.StateStandby
		}
		f.statuses = append(f.statuses, sample)
	}
}

func (f *fixture) getTip() *client.Block {
	if len(f.blocks) == 0 {
		return new(client.Block)
	}
	return &f.blocks[len(f.blocks)-1]
}

func (f *fixture) appendBlock(slot uint64) {
	parent := f.getTip()
	header := types.Header{Height: parent.Height + 1, Slot: slot, View: types.View(f.set.era*viewsPerEra + slot), ParentHash: parent.Hash}
	header.SourceRound = max(2*uint64(parent.Header.View)+1, f.set.era*roundsPerEra)
	var block client.Block
	var removed []types.Validator
	if validator, exists := f.penaltiesByHeight[header.Height]; exists {
		evidence := f.signEvidence(validator)
		block.Votes.Evidence, removed = []types.Evidence{evidence}, append(removed, types.Validator{Index: validator})
		f.exportedEvidence = append(f.exportedEvidence, types.EvidenceRecord{
			DocumentHeader: types.DocumentHeader{GenesisHash: f.genesisHash}, Conflict: types.SurroundVote, Offenders: []types.NodeID{validator}, Evidence: evidence,
		})
		f.penalties = append(f.penalties, client.Penalty{AtBlock: client.AtBlock{Height: header.Height}, Validator: validator, Amount: fmt.Sprint(f.deposits[validator])})
		f.moveDeposit(header.Height, 0, types.EntryPenalty, validator, treasuryAccount)
	}
	leaves := f.appendScript(&header, f.appendTransfers(&header, len(block.Votes.Evidence)))
	if header.Height == f.withdrawalHeight {
		removed = append(removed, types.Validator{Index: withdrawer})
	}
	if header.Height == f.payoutHeight {
		f.moveDeposit(header.Height, len(leaves)+1, types.EntryPayout, withdrawer, types.Account{Member: getMemberName(withdrawer)})
	}
	signers := slices.DeleteFunc(slices.Collect(maps.Keys(f.set.members)), func(signer types.NodeID) bool { return signer == abstainer })
	if header.EndsEra = len(removed) > 0; header.EndsEra {
		f.set = &validatorSet{era: f.set.era + 1, members: maps.Clone(f.set.members)}
		for _, validator := range removed {
			delete(f.set.members, validator.Index)
		}
	}
	header.OutcomeCount, header.OutcomeRoot, header.VotesHash, header.NextSetHash = uint32(len(leaves)), computeRoot(leaves), hashVotes(&block.Votes), f.set.computeHash()
	block.Header, block.Height, block.Hash, block.Finality = header, header.Height, hashHeader(&header), f.signHeader(header, signers...)
	block.BlockTime = time.UnixMicro(int64(f.getTime(float64(slot))))
	if header.EndsEra {
		f.eras = append(f.eras, types.EraProof{Finality: block.Finality.Justification, Changes: removed})
	}
	f.publishBlock(block, signers)
}

func (f *fixture) publishBlock(block client.Block, signers []types.NodeID) {
	finalityTime := f.getTime(float64(block.Header.Slot) + 0.1)
	f.blocks, f.proofs = append(f.blocks, block), append(f.proofs, record.Proof{Time: finalityTime, Finality: block.Finality})
	// The block's requests share this map.
	f.shards[0].requests[len(f.shards[0].requests)-1].BlockHashes[block.Height] = block.Hash
	for _, vote := range block.Finality.Certificates {
		// These single votes only add volume. They conflict with nothing, so their signatures are not verified.
		for _, signer := range signers[:len(signers)/f.shardCount] {
			vote.Signers = types.NewBitmap(signer)
			f.votes = append(f.votes, record.Vote{Time: finalityTime, Node: int(signer), Aggregate: vote})
		}
	}
}

func (f *fixture) moveDeposit(height uint64, index int, kind types.EntryKind, validator types.NodeID, to types.Account) {
	transfer := record.Transfer{From: types.Account{Member: types.DepositMember, Number: uint32(validator)}, To: to, Amount: f.deposits[validator]}
	f.changes[to] += transfer.Amount
	f.deposits[validator] = 0
	for shardIndex := range f.shards {
		f.shards[shardIndex].entries = append(f.shards[shardIndex].entries, record.Entry{Height: height, Index: uint32(index), Kind: kind, Transfer: transfer})
	}
}

func (f *fixture) appendTransfers(header *types.Header, penaltyCount int) (leaves []types.Hash) {
	blockHashes := map[uint64]types.Hash{}
	for requestIndex := range f.requestsPerBlock {
		shardIndex := requestIndex % f.shardCount
		getAccount := func(seed int) types.Account {
			return types.Account{Member: f.genesis.Validators[seed%f.validatorCount].Member, Number: uint32(1 + shardIndex*f.accountsPerShard + seed/f.validatorCount%f.accountsPerShard)}
		}
		s, request := &f.shards[shardIndex], record.Request{Exchange: f.newExchange(0, float64(header.Slot)+0.1), BlockHashes: blockHashes}
		// The latencies within a second differ, as in a real run.
		request.Scheduled = f.getTime(float64(header.Slot-1) + float64(requestIndex)/float64(f.requestsPerBlock))
		for range f.transfersPerRequest {
			sequence := s.sequenceCount
			s.sequenceCount++
			transfer := record.Transfer{ID: "payment-" + strconv.Itoa(sequence*f.shardCount+shardIndex), From: getAccount(7919 * sequence), To: getAccount(104729*sequence + 1), Amount: 5}
			answer := record.Answer{Sequence: uint64(sequence), TransferCount: 1}
			answer.AddOutcome(record.Outcome{Status: types.StatusSettled, Height: header.Height, Index: uint32(len(leaves))})
			s.transactions = append(s.transactions, record.Transaction{Sequence: answer.Sequence, Expiry: request.Sent, Transfers: []record.Transfer{transfer}})
			s.entries = append(s.entries, record.Entry{Height: header.Height, Index: uint32(penaltyCount + len(leaves)), Kind: types.EntryTransfer, Transfer: transfer})
			request.Answers, leaves = append(request.Answers, answer), append(leaves, hashLeaf(&transfer, types.PublicKey{}, codeSettled))
			f.changes[transfer.From] -= transfer.Amount
			f.changes[transfer.To] += transfer.Amount
		}
		s.requests = append(s.requests, request)
	}
	return leaves
}

func (f *fixture) readState(getStream func(*shardFixture) *[]record.Balances) *record.LedgerState {
	state := &record.LedgerState{Height: f.getTip().Height, Validators: &client.ValidatorList{Era: f.set.era}, Penalties: &client.PenaltyList{Penalties: f.penalties}}
	for index := range types.NodeID(f.validatorCount) {
		validator := client.Validator{Index: index, Member: getMemberName(index), Status: "active", Deposit: fmt.Sprint(f.deposits[index]), Stake: fmt.Sprint(f.set.members[index].Stake)}
		if slices.ContainsFunc(f.penalties, func(penalty client.Penalty) bool { return penalty.Validator == index }) {
			validator.Status = "slashed"
		} else if f.deposits[index] == 0 {
			validator.Status = "withdrawn"
		}
		state.Validators.Validators = append(state.Validators.Validators, validator)
	}
	for shardIndex := range f.shards {
		stream := getStream(&f.shards[shardIndex])
		addRange := func(member string, first, count int) {
			balances := record.Balances{Height: state.Height, Member: member, FirstAccount: uint32(first)}
			for offset := range count {
				balances.Amounts = append(balances.Amounts, initialBalance+f.changes[types.Account{Member: member, Number: uint32(first + offset)}])
			}
			*stream = append(*stream, balances)
		}
		addRange(types.TreasuryMember, 0, 1)
		for index := range f.validatorCount {
			addRange(getMemberName(index), 0, 1)
			addRange(getMemberName(index), 1+shardIndex*f.accountsPerShard, f.accountsPerShard+f.spareAccountCount)
		}
	}
	return state
}

// writeShards returns the directories.
func (f *fixture) writeShards(t testing.TB) (directories []string) {
	for index, s := range f.shards {
		directory := t.TempDir()
		w, err := record.NewWriter(directory)
		if err != nil {
			t.Fatal(err)
		}
		f.Shard = record.Shard{Index: index, Count: f.shardCount, FirstAccount: uint32(1 + index*f.accountsPerShard), AccountCount: uint32(f.accountsPerShard + f.spareAccountCount)}
		record.Statuses.Append(w, slices.DeleteFunc(slices.Clone(f.statuses), func(sample record.StatusSample) bool { return sample.Node%f.shardCount != index })...)
		record.Transactions.Append(w, s.transactions...)
		record.Requests.Append(w, s.requests...)
		record.Lookups.Append(w, s.lookups...)
		record.Entries.Append(w, s.entries...)
		record.FinalReceipts.Append(w, s.finalReceipts...)
		record.Notices.Append(w, s.notices...)
		record.OpeningBalances.Append(w, s.opening...)
		record.ClosingBalances.Append(w, s.closing...)
		record.Votes.Append(w, f.votes...)
		record.Proofs.Append(w, f.proofs...)
		record.Faults.Append(w, f.faults...)
		record.ProcessEvents.Append(w, f.processEvents...)
		record.Submissions.Append(w, f.submissions...)
		record.ForkReports.Append(w, f.forkReports...)
		record.RefusedProofs.Append(w, f.refusedProofs...)
		record.Blocks.Append(w, f.blocks...)
		record.Operations.Append(w, f.operations...)
		record.Eras.Append(w, f.eras...)
		record.ExportedEvidence.Append(w, f.exportedEvidence...)
		if err := errors.Join(w.Close(), devnet.WriteJSON(filepath.Join(directory, record.GenesisFile), &f.genesis), devnet.WriteJSON(filepath.Join(directory, record.ManifestFile), f.Manifest)); err != nil {
			t.Fatal(err)
		}
		directories = append(directories, directory)
	}
	return directories
}
