package client

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

const statusPath = "/v1/status"

func formatFinalityPath(height uint64) string { return fmt.Sprintf("/v1/blocks/%d/finality", height) }

// The methods in this file return what a node says, without verification, except for
// entries, which they check as WatchEntries does, and for balances with the field IsProven.

// GetStatus returns the status of the first ready node, or else of any that answers.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return callChecked(ctx, c.nodePool, statusPath, nil, func(_ *attempt, status *Status) error { return c.checkGenesisHash(status.GenesisHash) })
}

// GetGenesis returns the node's genesis. Receipts verified against it are only
// as trustworthy as that node.
func (c *Client) GetGenesis(ctx context.Context) (*types.Genesis, error) {
	return callChecked(ctx, c.nodePool, "/v1/genesis", nil, func(_ *attempt, genesis *types.Genesis) error { return markInvalid(genesis.Validate()) })
}

// GetBalance returns an account's finalized balance. With Config.Genesis, it fails
// if the state root contradicts the node.
func (c *Client) GetBalance(ctx context.Context, account types.Account) (*Balance, error) {
	return c.readBalance(ctx, account, nil)
}

// GetBalanceAt returns an account's balance after the block at height. Proofs cover the last 18 blocks.
func (c *Client) GetBalanceAt(ctx context.Context, account types.Account, height uint64) (*Balance, error) {
	return c.readBalance(ctx, account, &height)
}

func (c *Client) readBalance(ctx context.Context, account types.Account, height *uint64) (*Balance, error) {
	path := formatAccountPath(account)
	if height != nil {
		path += fmt.Sprintf("?height=%d", *height)
	}
	claimed, err := callChecked(ctx, c.nodePool, path, nil, func(_ *attempt, claimed *Balance) error { return checkHeight(claimed.Height, height) })
	if err != nil {
		return nil, err
	}
	answer := balanceAnswer{AtBlock: claimed.AtBlock, selector: types.SelectAccount(account), balances: []string{claimed.Balance}}
	if claimed.Reserved != "" {
		answer.reserved = []string{claimed.Reserved}
	}
	if err := c.verifyBalances(ctx, &answer, height == nil); err != nil {
		return nil, err
	}
	balance := &Balance{AtBlock: answer.AtBlock, Account: account, Balance: answer.balances[0], IsProven: answer.isProven}
	if answer.reserved != nil {
		balance.Reserved = answer.reserved[0]
		if balance.Available, err = apitypes.ComputeAvailable(balance.Balance, balance.Reserved); err != nil {
			return nil, markInvalid(err)
		}
	}
	return balance, nil
}

// checkHeight accepts any height if expected is nil.
func checkHeight(actual uint64, expected *uint64) error {
	if expected != nil && actual != *expected {
		return fmt.Errorf("%w: the answer is for height %d, expected %d", ErrInvalidResponse, actual, *expected)
	}
	return nil
}

// GetMemberBalances returns the balances of all accounts of member after the block
// at height, or after the latest block if height is nil. It checks them as GetBalance does.
func (c *Client) GetMemberBalances(ctx context.Context, member string, height *uint64) (*MemberBalances, error) {
	claimed, err := c.readBalancePages(ctx, member, height)
	if err != nil {
		return nil, err
	}
	answer := balanceAnswer{AtBlock: claimed.AtBlock, selector: types.SelectMember(member), balances: claimed.Balances, reserved: claimed.Reserved}
	if err := c.verifyBalances(ctx, &answer, height == nil); err != nil {
		return nil, err
	}
	return &MemberBalances{AtBlock: answer.AtBlock, Balances: answer.balances, Reserved: answer.reserved, IsProven: answer.isProven}, nil
}

func (c *Client) readBalancePages(ctx context.Context, member string, height *uint64) (*MemberBalances, error) {
	all, query := new(MemberBalances), url.Values{}
	for {
		if height != nil {
			query.Set("height", strconv.FormatUint(*height, 10))
		}
		query.Set("cursor", strconv.Itoa(len(all.Balances)))
		page, err := callChecked(ctx, c.nodePool, formatMemberPath(member)+"/balances?"+query.Encode(), nil, func(_ *attempt, page *MemberBalances) error {
			return checkHeight(page.Height, height)
		})
		if err != nil {
			return nil, err
		}
		all.AtBlock, all.Balances, height = page.AtBlock, append(all.Balances, page.Balances...), &page.Height
		if all.Reserved = appendReserved(all.Reserved, page.Reserved, len(all.Balances)); page.NextCursor == "" {
			return all, nil
		}
		if err := checkCount("balances", len(page.Balances), MaxAccountsPerRequest); err != nil {
			return nil, err
		}
	}
}

// appendReserved returns nil unless each of balanceCount balances has a reserved amount. A page for an earlier height has none.
func appendReserved(earlier, page []string, balanceCount int) []string {
	if len(earlier)+len(page) != balanceCount {
		return nil
	}
	return append(earlier, page...)
}

func formatMemberPath(member string) string { return "/v1/members/" + url.PathEscape(member) }

func formatAccountPath(account types.Account) string {
	return fmt.Sprintf("/v1/accounts/%s/%d", url.PathEscape(account.Member), account.Number)
}

// GetBalances returns the balances of any number of accounts, all at one height. With Config.Genesis, it fails
// if the state root contradicts the node. That takes one proof per 64 members, and covers the last 18 blocks.
func (c *Client) GetBalances(ctx context.Context, query BalancesRequest) (*Balances, error) {
	for minHeight := uint64(0); ; {
		answer, err := c.readClaimedBalances(ctx, query)
		if err != nil {
			return nil, err
		}
		if answer.Height < minHeight {
			return nil, fmt.Errorf("%w: the latest balances are for height %d, expected at least %d", ErrInvalidResponse, answer.Height, minHeight)
		}
		firstHeight, err := c.verifyBulkBalances(ctx, query.Accounts, answer)
		if err != nil {
			return nil, err
		}
		if query.Height != nil || answer.Height >= firstHeight || minHeight > 0 {
			return answer, nil
		}
		minHeight = firstHeight
	}
}

func (c *Client) readClaimedBalances(ctx context.Context, query BalancesRequest) (*Balances, error) {
	all := &Balances{Balances: make([]string, 0, len(query.Accounts))}
	for query.Accounts = range slices.Chunk(query.Accounts, MaxAccountsPerRequest) {
		page, err := callChecked(ctx, c.nodePool, "/v1/balances", query, func(_ *attempt, page *Balances) error {
			return cmp.Or(checkHeight(page.Height, query.Height), checkCount("balances", len(page.Balances), len(query.Accounts)))
		})
		if err != nil {
			return nil, err
		}
		all.AtBlock, all.Balances, query.Height = page.AtBlock, append(all.Balances, page.Balances...), &page.Height
		all.Reserved = appendReserved(all.Reserved, page.Reserved, len(all.Balances))
	}
	return all, nil
}

func checkCount(field string, actual, expected int) error {
	if actual != expected {
		return fmt.Errorf("%w: %s has %d elements, expected %d", ErrInvalidResponse, field, actual, expected)
	}
	return nil
}

// ListMembers returns all members.
func (c *Client) ListMembers(ctx context.Context) (*MemberList, error) {
	return getJSON[MemberList](ctx, c.nodePool, "/v1/members")
}

// GetMember returns one member.
func (c *Client) GetMember(ctx context.Context, name string) (*MemberDetail, error) {
	return getJSON[MemberDetail](ctx, c.nodePool, "%s", formatMemberPath(name))
}

// ListValidators returns every validator ever registered, by index.
func (c *Client) ListValidators(ctx context.Context) (*ValidatorList, error) {
	return getJSON[ValidatorList](ctx, c.nodePool, "/v1/validators")
}

// ListObservers returns the registered observers.
func (c *Client) ListObservers(ctx context.Context) (*ObserverList, error) {
	return getJSON[ObserverList](ctx, c.nodePool, "/v1/observers")
}

// ListBlocks returns a page of blocks, newest first. An empty cursor starts at
// the latest block, and limit 0 selects the node's default.
func (c *Client) ListBlocks(ctx context.Context, cursor string, limit int) (*BlockList, error) {
	return getJSON[BlockList](ctx, c.nodePool, "/v1/blocks?%s", EntryQuery{Cursor: cursor, Limit: limit}.encode())
}

// GetBlock returns a finalized block's header, votes and finality proof.
func (c *Client) GetBlock(ctx context.Context, height uint64) (*Block, error) {
	return getJSON[Block](ctx, c.nodePool, "/v1/blocks/%d", height)
}

// GetBlockWithPath is GetBlock with the path to the history root of the later block at historyHeight.
func (c *Client) GetBlockWithPath(ctx context.Context, height, historyHeight uint64) (*Block, error) {
	return getJSON[Block](ctx, c.nodePool, "/v1/blocks/%d?history_height=%d", height, historyHeight)
}

// GetRawBlock returns a whole block, with its signed transactions and results.
func (c *Client) GetRawBlock(ctx context.Context, height uint64) (block *types.Block, err error) {
	err = c.retry(ctx, func(current *attempt) (err error) {
		block, err = c.fetchRawBlock(ctx, current, height)
		return err
	})
	return block, err
}

func (c *finalityVerifier) fetchRawBlock(ctx context.Context, current *attempt, height uint64) (*types.Block, error) {
	data, err := c.fetchBytes(ctx, current, request{path: fmt.Sprintf("/v1/blocks/%d/raw", height), isDownload: true})
	if err != nil {
		return nil, err
	}
	block := new(types.Block)
	if err := cmp.Or(c.checkDispute(current), markInvalid(codec.Decode(data, block))); err != nil {
		return nil, err
	}
	return block, nil
}

// GetFinalityProof returns the proof that the block at height is final.
func (c *Client) GetFinalityProof(ctx context.Context, height uint64) (*types.FinalityProof, error) {
	return getJSON[types.FinalityProof](ctx, c.nodePool, "%s", formatFinalityPath(height))
}

// ListEras returns a page of era proofs that starts with the one that ends firstEra.
func (c *Client) ListEras(ctx context.Context, firstEra uint64) (*EraList, error) {
	return getJSON[EraList](ctx, c.nodePool, "/v1/eras?from=%d", firstEra)
}

// EntryQuery selects entries. The zero value selects all, from the first.
type EntryQuery struct {
	// Account, unless zero, selects the entries that debit or credit it.
	Account types.Account
	// Member, in place of Account, selects the entries of all its accounts.
	Member string
	// Cursor selects the entries after it: an Entry.Cursor, a NextCursor, a height in
	// decimal, or CursorLatest. On a successor network, a height needs the suffix of its cursors.
	Cursor string
	// Limit bounds a page. 0 selects the node's default.
	Limit int
	// From, unless zero, omits the entries of blocks before that time from a page.
	From time.Time
	// ProvesAbsentDetails also detects removed details. It downloads a proof per block, and before protocol version 4 each transfer's batch.
	ProvesAbsentDetails bool
	// ProvesCompleteness applies to ListEvents. It downloads the proof of the member's balances, and the latest block.
	ProvesCompleteness bool

	includesNotices bool
}

func (q EntryQuery) encodeSelector() string {
	return EntryQuery{Account: q.Account, Member: q.Member}.encode()
}

func (q EntryQuery) encode() string {
	values := url.Values{}
	if q.Account != (types.Account{}) {
		values.Set("account", q.Account.String())
	}
	if q.Member != "" {
		// The node refuses a query that also has an Account.
		values.Add("account", types.SelectMember(q.Member).String())
	}
	if q.Cursor != "" {
		values.Set("cursor", q.Cursor)
	}
	if !q.From.IsZero() {
		values.Set("from", q.From.Format(time.RFC3339Nano))
	}
	if q.Limit != 0 {
		values.Set("limit", strconv.Itoa(q.Limit))
	}
	return values.Encode()
}

// ListEntries returns a page of the ledger's entries.
func (c *Client) ListEntries(ctx context.Context, query EntryQuery) (*EntryList, error) {
	return c.readEntryList(ctx, "/v1/entries?"+query.encode(), newEntryScope(query))
}

// ListBlockEntries returns a page of one block's entries.
func (c *Client) ListBlockEntries(ctx context.Context, height uint64, query EntryQuery) (*EntryList, error) {
	scope := newEntryScope(query)
	scope.minHeight, scope.maxHeight = height, height
	return c.readEntryList(ctx, fmt.Sprintf("/v1/blocks/%d/entries?%s", height, query.encode()), scope)
}

// ListPenalties returns all finalized penalties, by height.
func (c *Client) ListPenalties(ctx context.Context) (*PenaltyList, error) {
	return getJSON[PenaltyList](ctx, c.nodePool, "/v1/penalties")
}

// ExportEvidence returns the evidence that a validator's penalty cites.
func (c *Client) ExportEvidence(ctx context.Context, validator types.NodeID) (*types.EvidenceRecord, error) {
	return getJSON[types.EvidenceRecord](ctx, c.nodePool, "/v1/evidence/%d", validator)
}

// GetForkReport returns the node's fork report, or the problem not_found.
func (c *Client) GetForkReport(ctx context.Context) (*types.ForkReport, error) {
	return getJSON[types.ForkReport](ctx, c.nodePool, "/v1/fork-report")
}
