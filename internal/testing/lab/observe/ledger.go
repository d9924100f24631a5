package observe

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

const (
	// maxConcurrentReads hides the round trips and handshakes of a read per member from distant nodes.
	maxConcurrentReads = 48
	// maxBufferedBlocks are held in memory with their entries.
	maxBufferedBlocks = 8
	// readTimeout bounds the attempts of one read, with timeoutPerAccount for each account that a member has in the shard.
	readTimeout       = 30 * time.Second
	timeoutPerAccount = 50 * time.Microsecond
	// statusTimeout bounds the wait for a node that is paused.
	statusTimeout = 2 * time.Second
)

// readFromAnyNode calls read on random nodes until it succeeds.
func readFromAnyNode[T any](ctx context.Context, o *Observer, read func(*client.Client, context.Context) (T, error)) (value T, err error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout+time.Duration(o.Shard.AccountCount)*timeoutPerAccount)
	defer cancel()
	err = devnet.WaitUntil(ctx, func() (err error) {
		value, err = read(o.Clients[o.Shard.LoadNodes[rand.IntN(len(o.Shard.LoadNodes))]], ctx)
		return err
	})
	return value, err
}

// readConcurrently returns the results of read for the indexes below count.
func readConcurrently[T any](ctx context.Context, o *Observer, count int, read func(context.Context, *client.Client, int) (T, error)) ([]T, error) {
	values := make([]T, count)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for index := range values {
		group.Go(func() (err error) {
			values[index], err = readFromAnyNode(ctx, o, func(c *client.Client, ctx context.Context) (T, error) { return read(ctx, c, index) })
			return err
		})
	}
	return values, group.Wait()
}

// FindMaxHeight returns the highest finalized height of the shard's nodes that answer.
func (o *Observer) FindMaxHeight(ctx context.Context) uint64 {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	heights := make([]uint64, len(o.Shard.Nodes))
	var group sync.WaitGroup
	for index, node := range o.Shard.Nodes {
		group.Go(func() {
			if status, err := o.Clients[node].GetStatus(ctx); err == nil {
				heights[index] = status.Finalized.Height
			}
		})
	}
	group.Wait()
	return slices.Max(heights)
}

// ReadState records the covered balances in stream, all at one height. It also returns those
// of the shard's own accounts, by member.
func (o *Observer) ReadState(ctx context.Context, stream record.Stream[record.Balances], minHeight uint64) (*record.LedgerState, []record.Balances, error) {
	state, err := readFromAnyNode(ctx, o, func(c *client.Client, ctx context.Context) (*record.LedgerState, error) {
		return o.readSharedState(ctx, c, stream, minHeight)
	})
	if err != nil {
		return nil, nil, err
	}
	shardBalances, err := readConcurrently(ctx, o, len(o.Genesis.Members), func(ctx context.Context, c *client.Client, memberIndex int) (record.Balances, error) {
		accounts := make([]types.Account, o.Shard.AccountCount)
		for offset := range accounts {
			accounts[offset] = types.Account{Member: o.Genesis.Members[memberIndex].Name, Number: o.Shard.FirstAccount + uint32(offset)}
		}
		return o.readBalances(ctx, c, client.BalancesRequest{Accounts: accounts, Height: &state.Height}, state.Height)
	})
	if err != nil {
		return nil, nil, fmt.Errorf("read balances: %w", err)
	}
	for _, balances := range shardBalances {
		stream.Append(o.Writer, balances)
	}
	return state, shardBalances, nil
}

// readSharedState reads what rewards, penalties and payouts change, all at one height.
func (o *Observer) readSharedState(ctx context.Context, c *client.Client, stream record.Stream[record.Balances], minHeight uint64) (*record.LedgerState, error) {
	accounts := []types.Account{{Member: types.TreasuryMember}}
	for _, member := range o.Genesis.Members {
		accounts = append(accounts, types.Account{Member: member.Name})
	}
	balances, err := o.readBalances(ctx, c, client.BalancesRequest{Accounts: accounts}, minHeight)
	if err != nil {
		return nil, err
	}
	state := &record.LedgerState{Height: balances.Height}
	if state.Validators, err = c.ListValidators(ctx); err != nil {
		return nil, err
	}
	if state.Penalties, err = c.ListPenalties(ctx); err != nil {
		return nil, err
	}
	if state.Validators.Height != state.Height || state.Penalties.Height != state.Height {
		return nil, fmt.Errorf("balances, validators and penalties are at the different heights %d, %d and %d", state.Height, state.Validators.Height, state.Penalties.Height)
	}
	if state.Governance, err = readGovernance(ctx, c, state.Height); err != nil {
		return nil, err
	}
	for index, account := range accounts {
		stream.Append(o.Writer, record.Balances{Height: state.Height, Member: account.Member, Amounts: balances.Amounts[index : index+1]})
	}
	return state, nil
}

func (o *Observer) readBalances(
	ctx context.Context, c *client.Client, query client.BalancesRequest, minHeight uint64,
) (record.Balances, error) {
	accounts := query.Accounts
	response, err := c.GetBalances(ctx, query)
	if err != nil {
		return record.Balances{}, err
	}
	if response.Height < minHeight {
		return record.Balances{}, fmt.Errorf("node is at height %d, expected at least %d", response.Height, minHeight)
	}
	balances := record.Balances{Height: response.Height, Member: accounts[0].Member, FirstAccount: accounts[0].Number, Amounts: make([]uint64, len(accounts))}
	for index := 0; index < len(accounts) && err == nil; index++ {
		balances.Amounts[index], err = types.ParseAmount(response.Balances[index], o.Genesis.Decimals)
	}
	balances.Reserved = make([]uint64, len(response.Reserved))
	for index := 0; index < len(response.Reserved) && err == nil; index++ {
		balances.Reserved[index], err = types.ParseAmount(response.Reserved[index], o.Genesis.Decimals)
	}
	return balances, err
}

// ReadChain records the blocks, entries, eras and evidence between two states.
func (o *Observer) ReadChain(ctx context.Context, opening, closing *record.LedgerState) error {
	for firstHeight := opening.Height + 1; firstHeight <= closing.Height; firstHeight += maxBufferedBlocks {
		count := int(min(maxBufferedBlocks, closing.Height+1-firstHeight))
		blocks, err := readConcurrently(ctx, o, count, func(ctx context.Context, c *client.Client, offset int) (*blockWithEntries, error) {
			return o.readBlock(ctx, c, firstHeight+uint64(offset))
		})
		if err != nil {
			return fmt.Errorf("read blocks from height %d: %w", firstHeight, err)
		}
		for _, block := range blocks {
			record.Blocks.Append(o.Writer, *block.Block)
			for entries := range slices.Chunk(block.entries, types.MaxTransfersPerTransaction) {
				record.Entries.Append(o.Writer, entries...)
			}
		}
	}
	penalties := closing.Penalties.Penalties
	records, err := readConcurrently(ctx, o, len(penalties), func(ctx context.Context, c *client.Client, index int) (*types.EvidenceRecord, error) {
		return c.ExportEvidence(ctx, penalties[index].Validator)
	})
	if err != nil {
		return fmt.Errorf("export evidence: %w", err)
	}
	for _, evidence := range records {
		record.ExportedEvidence.Append(o.Writer, *evidence)
	}
	if err := o.readEarlierHashes(ctx, opening.Height); err != nil {
		return fmt.Errorf("read the blocks up to height %d: %w", opening.Height, err)
	}
	return o.readEras(ctx, closing.Validators.Era)
}

// readEarlierHashes makes one request per block, so it skips an aged or pruned chain.
func (o *Observer) readEarlierHashes(ctx context.Context, count uint64) error {
	const maxCount = 10_000
	if count > maxCount {
		return nil
	}
	blocks, err := readConcurrently(ctx, o, int(count), func(ctx context.Context, c *client.Client, index int) (*client.Block, error) {
		return c.GetBlock(ctx, uint64(index)+1)
	})
	if client.GetCode(err) == client.CodePruned {
		return nil
	} else if err != nil {
		return err
	}
	for _, block := range blocks {
		record.EarlierHashes.Append(o.Writer, block.Header.ParentHash)
	}
	return nil
}

type blockWithEntries struct {
	*client.Block
	entries []record.Entry
}

// readBlock takes the entries from the binary block, which unlike the JSON
// pages can be checked against the header.
func (o *Observer) readBlock(ctx context.Context, c *client.Client, height uint64) (*blockWithEntries, error) {
	summary, err := c.GetBlock(ctx, height)
	if err != nil {
		return nil, err
	}
	raw, err := c.GetRawBlock(ctx, height)
	if err != nil {
		return nil, err
	}
	raw.Header = summary.Header
	if err := raw.CheckBody(); err != nil {
		return nil, err
	}
	block := &blockWithEntries{summary, make([]record.Entry, 0, int(raw.Header.OutcomeCount)/o.Shard.Count)}
	for entry := range raw.Entries() {
		isCovered := entry.Kind != types.EntryTransfer || o.Shard.CoversAccount(entry.From) || o.Shard.CoversAccount(entry.To)
		if isCovered && entry.ItemKind == 0 {
			transfer := record.Transfer{ID: entry.ID, From: entry.From, To: entry.To, Amount: entry.Amount, Memo: entry.Memo}
			transfer.Details = entry.Details
			block.entries = append(block.entries, record.Entry{Height: height, Index: entry.Index, Kind: entry.Kind, Transfer: transfer})
		}
	}
	if extended := listOpenPaymentEntries(raw, &o.Shard); len(extended) > 0 {
		block.entries = append(block.entries, extended...)
		slices.SortFunc(block.entries, func(a, b record.Entry) int { return cmp.Compare(a.Index, b.Index) })
	}
	return block, nil
}

// listOpenPaymentEntries returns the holds, queued payments, resolutions and later outcomes in block that shard covers.
// A resolution names the accounts 0, so each shard has all of them.
func listOpenPaymentEntries(block *types.Block, shard *record.Shard) (entries []record.Entry) {
	addEntry := func(leafIndex int, entry record.Entry, outcome types.Outcome) {
		if !shard.CoversAccount(entry.From) && !shard.CoversAccount(entry.To) {
			return
		}
		entry.Height, entry.Index, entry.OutcomeCode = block.Header.Height, block.Results.GetEntryIndex(leafIndex), uint8(outcome)
		if entry.Kind = types.EntryNotice; entry.Transfer.Kind.MovesMoney(outcome) {
			entry.Kind = types.EntryTransfer
		}
		entries = append(entries, entry)
	}
	for item := range block.Items() {
		if (item.Kind.HasDeadline() || item.Kind.IsResolution()) && item.Outcome != types.OutcomeDuplicate {
			addEntry(item.Index, record.Entry{Transfer: record.Transfer(item.Transfer())}, item.Outcome)
		}
	}
	for offset, later := range block.Results.Later {
		transfer := record.Transfer{From: later.From, To: later.To, Amount: later.Amount, Kind: later.Kind}
		transfer.ReasonCode = later.ReasonCode
		entry := record.Entry{Transfer: transfer, FirstHeight: later.FirstHeight, FirstIndex: later.FirstIndex, IsGrouped: later.IsGrouped}
		addEntry(len(block.Results.Outcomes)+offset, entry, later.Outcome)
	}
	return entries
}

func (o *Observer) readEras(ctx context.Context, currentEra uint64) error {
	for era := uint64(0); era < currentEra; {
		page, err := readFromAnyNode(ctx, o, func(c *client.Client, ctx context.Context) (*client.EraList, error) {
			page, err := c.ListEras(ctx, era)
			if err == nil && len(page.Eras) == 0 {
				return nil, fmt.Errorf("node is in era %d", page.CurrentEra)
			}
			return page, err
		})
		if err != nil {
			return fmt.Errorf("read the proof of era %d: %w", era, err)
		}
		record.Eras.Append(o.Writer, page.Eras...)
		era += uint64(len(page.Eras))
	}
	return nil
}
