// Package successor exports the genesis of a network that continues from a finalized
// block of another one. Its files depend only on that block, on the blocks that it discards
// and on the Options.
package successor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/ledger"
	"marlowe.example/marrow/internal/storage/usedids"
	"marlowe.example/marrow/types"
)

// Options are what the members agree on.
type Options struct {
	Height uint64
	// Time is the successor's genesis time. The zero value selects one millisecond after the block's time.
	Time time.Time
	// Reports are verified.
	Reports []*types.ForkReport
	ledger.Exclusions
}

// exporter is the state of one pass over the blocks.
type exporter struct {
	source *Source
	// proofs are the proofs of possession of all registered keys.
	proofs map[bls.PublicKey]bls.Signature
	state  *ledger.Ledger
	header types.Header
}

// Export writes the balances and the used IDs to outputDirectory, and returns the
// genesis that commits to them. It adds the offenders, revocations and owner keys of branches to options.
func Export(ctx context.Context, branches *Branches, options *Options, outputDirectory string) (*types.Genesis, error) {
	source, idsPath := branches.sources[0], filepath.Join(outputDirectory, types.GenesisIDsFile)
	e := &exporter{source: source, proofs: map[bls.PublicKey]bls.Signature{}, header: source.Genesis.Header()}
	for _, founder := range source.Genesis.Validators {
		e.proofs[founder.Key] = founder.ProofOfPossession
	}
	releasedIDs, err := branches.listReleasedIDs(ctx)
	if err != nil {
		return nil, err
	}
	changes := usedids.Changes{Added: append(branches.outcomes.listConflictingIDs(), branches.rejectedReturns...), Omitted: releasedIDs}
	for _, payment := range branches.listTimedOut() {
		changes.Added = append(changes.Added, payment.Digest)
	}
	idsHash, err := e.replayAndWriteIDs(ctx, options.Height, idsPath, changes)
	if err == nil {
		// Without branches, only this replay has the exported state.
		branches.openAtExport = e.state.ListAllOpenPayments()
		err = branches.opened.loadItems(ctx, source, branches.openAtExport)
	}
	if err == nil {
		err = branches.excludeOffenders(options, e.state.Registry())
	}
	if err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(outputDirectory, types.GenesisBalancesFile))
	if err != nil {
		return nil, err
	}
	for member, key := range branches.ownerKeys {
		if e.state.Registry().FindMember(member) != nil {
			options.OwnerKeys[member] = key
		}
	}
	genesis, err := e.state.ExportGenesis(options.Exclusions, file)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return nil, err
	}
	if len(genesis.Validators) == 0 {
		return nil, fmt.Errorf("every validator that is active at height %d is penalized or removed: "+
			"if a discarded block has removed some that will run the successor, pass them as --keep-validator; otherwise pass new ones as --add-validator", options.Height)
	}
	if genesis.Time, err = selectStartTime(options, source.Genesis.SlotEnd(e.header.Slot)); err != nil {
		return nil, err
	}
	if genesis.ProtocolVersion().Rules().HasItemKinds && !e.state.Registry().Rules().HasItemKinds {
		genesis.Version5Time = genesis.Time
	}
	genesis.Predecessor.BlockHash, genesis.Predecessor.IDsHash = e.header.Hash(), idsHash
	for index := range genesis.Validators {
		validator := &genesis.Validators[index]
		validator.ProofOfPossession = cmp.Or(validator.ProofOfPossession, e.proofs[validator.Key])
	}
	_, err = e.state.SumSupply()
	return genesis, cmp.Or(err, genesis.Validate())
}

// selectStartTime returns a time after blockTime, so that no statement of the successor covers a block of the predecessor.
// Only a blockTime in the future, for which the successor would have to wait, allows an earlier one.
func selectStartTime(options *Options, blockTime time.Time) (time.Time, error) {
	earliest := blockTime.Add(time.Millisecond)
	start := cmp.Or(options.Time, earliest).UTC()
	if start.Before(earliest) && blockTime.Before(time.Now()) {
		return start, fmt.Errorf("--start is %s, expected a time after that of block %d, %s",
			start.Format(time.RFC3339Nano), options.Height, blockTime.Format(time.RFC3339Nano))
	}
	return start, nil
}

// replayAndWriteIDs reads each block up to height once. It executes only those above
// the newest usable snapshot.
func (e *exporter) replayAndWriteIDs(
	ctx context.Context, height uint64, path string, changes usedids.Changes,
) (idsHash types.Hash, err error) {
	state, replayer, err := startNewestReplay(height, e.source)
	if err != nil {
		return idsHash, err
	}
	e.state = state
	inherited, err := e.source.home.OpenInheritedIDs()
	if err != nil {
		return idsHash, err
	}
	defer inherited.Close()
	blocks := func(yield func(*types.Block, error) bool) {
		for block, err := range e.source.readBlocks(ctx, 1, height) {
			// If no home has a later block, the exported one is on no branch that ReadBranches has verified.
			if err == nil && block.Header.Height == e.source.GetTipHeight() {
				err = e.source.verifyTipFinality(&block.Header, state.Registry().Set)
			}
			if err == nil && block.Header.Height > state.Registry().Height {
				err = replayer.ApplyBlock(block)
			}
			if err == nil {
				e.recordBlock(block)
			}
			if !yield(block, err) {
				return
			}
		}
	}
	return usedids.Export(ctx, vfs.Default, path, blocks, inherited, changes)
}

// recordBlock collects proofs of possession, which a state of version 1 does not hold.
func (e *exporter) recordBlock(block *types.Block) {
	hasNewKeys := block.Header.KeysHash != e.header.KeysHash
	if e.header = block.Header; !hasNewKeys {
		return
	}
	for item := range block.Items() {
		if item.Kind == types.ItemOperation && item.Outcome == types.OutcomeSettled {
			operation := item.Operation()
			e.proofs[operation.ValidatorKey] = cmp.Or(e.proofs[operation.ValidatorKey], operation.ProofOfPossession)
		}
	}
}
