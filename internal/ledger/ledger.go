// Package ledger executes blocks: members, accounts, transfers, exactly-once IDs,
// deposits, penalties and rewards. It is deterministic and does no I/O of its own.
package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/base/crypto/merkle"
	"marlowe.example/marrow/internal/base/parallel"
	"marlowe.example/marrow/types"
)

// ErrStale reports an Execution that does not descend from the committed state.
var ErrStale = errors.New("execution does not descend from the committed state")

// Result is what a finished Execution computed. It is immutable.
type Result struct {
	Results  types.Results
	Outcomes *merkle.Tree
	// IDs has one digest per leaf of Outcomes, duplicates included. That of a later outcome is from DeriveLaterDigest.
	IDs              []types.IDDigest
	ParentStateRoot  types.Hash
	TransactionsHash types.Hash
	// BatchHashes are those of the batches that the block has consumed whole, before FilterBatch.
	// See Batch.FindHashIn.
	BatchHashes []types.Hash
	// SkippedBytes has what FilterBatch has skipped of the first batch with each hash.
	SkippedBytes map[types.Hash]int
	// Registry is the registry after the block.
	Registry *Registry
	EndsEra  bool
	// PaidOut holds the vote keys for which a part of a deposit answers no longer.
	PaidOut types.Bitmap
	// IDCheckHeight is the height below which only history knows whether the IDs were used, or 0 if validators check none.
	IDCheckHeight uint64
}

// FillHeader sets the fields of header that execution determines: all except
// View, ParentHash, SourceRound and VotesHash.
func (r *Result) FillHeader(header *types.Header) {
	header.SetVersion(r.Registry.Version)
	header.Height, header.Slot = r.Registry.Height, r.Registry.Slot
	header.ParentStateRoot, header.TransactionsHash, header.ResultsHash = r.ParentStateRoot, r.TransactionsHash, r.Results.Hash()
	header.OutcomeRoot, header.OutcomeCount = r.Outcomes.Root(), uint32(r.Outcomes.Len())
	header.EndsEra, header.NextSetHash, header.KeysHash = r.EndsEra, r.Registry.Set.Hash(), r.Registry.KeysHash
	if header.Rules().HasHistoryRoot {
		header.HistoryRoot, header.Turnover = r.Registry.History.ComputeRoot(), r.Registry.Turnover
		header.AnchorHeight = r.Registry.AnchorHeight
	}
}

// Finalized is the event for a finalized block that is stored and committed.
type Finalized struct {
	Block  *types.Block
	Hash   types.Hash
	Result *Result
	Proof  *types.FinalityProof
}

// Ledger holds the committed state. Begin, Commit, Snapshot, SnapshotParent, Restore and all
// methods of its Executions run on one goroutine at a time. The other methods are
// safe on any goroutine.
type Ledger struct {
	genesis       *types.Genesis
	genesisHash   types.Hash
	supply        uint64
	scheme        bls.Scheme
	signingPrefix []byte
	readHistory   HistoryReader

	// mutex guards head through unflushed. The executing goroutine is their
	// only writer, so it reads them without locking.
	mutex    sync.RWMutex
	head     *state
	balances *balanceTable
	// unflushed holds the changes of head that balances and ids lack, or is nil.
	unflushed *overlay
	// registry is that of head. Its readers never wait for a flush.
	registry atomic.Pointer[Registry]
	// parent is the sealed state before head, or nil.
	parent atomic.Pointer[state]

	ids *idIndex
	// headExecution is the Execution that produced head, or nil.
	headExecution *Execution
	// parentSnapshot is the result of SnapshotParent.
	parentSnapshot *Snapshot
	// spare is nil, or a flushed overlay whose buffers the next block can use.
	spare *overlay
}

// New is Open for a genesis without a predecessor, and for a ledger without stored blocks.
func New(genesis *types.Genesis, scheme bls.Scheme) (*Ledger, error) {
	return Open(genesis, scheme, nil, nil)
}

// Open returns the ledger at height 0. genesis must not change afterwards. A successor's
// balances are read from genesisFiles. readHistory may be nil.
func Open(genesis *types.Genesis, scheme bls.Scheme, genesisFiles fs.FS, readHistory HistoryReader) (*Ledger, error) {
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	l, err := OpenDeferred(genesis, scheme, genesisFiles, readHistory)
	if err == nil {
		l.LoadGenesis()
	}
	return l, err
}

// OpenDeferred is Open without the work per account, which a snapshot makes unnecessary.
// genesis must be valid, as one from types.ParseGenesis is.
// LoadGenesis or a successful Restore must precede any other use of the ledger.
func OpenDeferred(genesis *types.Genesis, scheme bls.Scheme, genesisFiles fs.FS, readHistory HistoryReader) (*Ledger, error) {
	genesisHash := genesis.Hash()
	supply, err := genesis.SumSupply()
	if err != nil {
		return nil, err
	}
	l := &Ledger{
		genesis: genesis, genesisHash: genesisHash, scheme: scheme, signingPrefix: types.BuildSigningPrefix(genesisHash),
		readHistory: readHistory, ids: new(idIndex), supply: supply,
	}
	if genesis.Predecessor != nil {
		// Every start reports damage to the file.
		balances, err := readSuccessorBalances(genesis, genesisFiles)
		if err != nil {
			return nil, err
		}
		l.publishState(buildGenesisState(genesis, balances), balances, nil)
	}
	return l, nil
}

// LoadGenesis builds the state at height 0, unless the ledger has a state.
func (l *Ledger) LoadGenesis() {
	if l.head == nil {
		balances := buildFoundingBalances(l.genesis)
		l.publishState(buildGenesisState(l.genesis, balances), balances, nil)
	}
}

// publishState replaces what readers see.
func (l *Ledger) publishState(head *state, balances *balanceTable, unflushed *overlay) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.head, l.balances, l.unflushed = head, balances, unflushed
	l.registry.Store(head.registry)
}

// Commit makes a finished child of the committed state the committed state.
// Readers see it at once. Writing its changes to the large tables is left to the
// next call that needs them, so that receipts do not wait for it.
func (l *Ledger) Commit(e *Execution) error {
	if _, err := e.listLayers(nil); err != nil {
		return err
	}
	if !e.isFinished || e.base != l.head {
		return fmt.Errorf("block %d is not a finished child of the committed block %d", e.state.height, l.head.height)
	}
	l.flush()
	l.parent.Store(l.head)
	l.parentSnapshot = l.Snapshot()
	l.publishState(e.state, l.balances, e.overlay)
	l.headExecution = e
	*e = Execution{ledger: l}
	return nil
}

// flush writes the changes of the last committed block to the tables.
func (l *Ledger) flush() {
	if l.unflushed == nil {
		return
	}
	flushIDs := func() { l.ids.advance(l.head.ids, l.head.height, l.countRetainedBlocks(l.head)) }
	parallel.Run(len(l.unflushed.ids) >= minParallelItems, l.flushDeltas, flushIDs)
}

func (l *Ledger) countRetainedBlocks(s *state) int {
	return countRetainedBlocks(s.registry.Rules(), l.genesis.SlotDuration())
}

// minParallelItems is the size of a block from which its flush uses several cores.
const minParallelItems = 4096

func (l *Ledger) flushDeltas() {
	deltas := l.head.adoptDeltas(l.unflushed)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.balances.grow(l.head.registry.balanceCount)
	l.balances.applyBlock(l.head.registry.Rules(), deltas)
	l.balances.recordFlush(deltas)
	l.spare, l.unflushed = l.unflushed, nil
}
