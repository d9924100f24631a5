package main

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

type entry struct {
	height, amount uint64
	index          uint32
	kind, id, memo string
	from, to       types.Account
	// item and code are set for the kinds transfer and notice.
	item *item
	code types.Outcome
}

type firstOutcome struct {
	height  uint64
	index   uint32
	code    types.Outcome
	content string
	// item is nil for an operation. A secondary ID has that of its payment.
	item *item
}

type block struct {
	hash, outcomeRoot types.Hash
	time              time.Time
	counts            apitypes.BlockCounts
	rejections        []string
	version           types.ProtocolVersion
}

type version struct{ height, value uint64 }

// timeline holds a value after each block that changed it.
type timeline []version

func (t timeline) getValue(height uint64) uint64 {
	if index := sort.Search(len(t), func(index int) bool { return t[index].height > height }); index > 0 {
		return t[index-1].value
	}
	return 0
}

func (t timeline) setValue(height, value uint64) timeline {
	if len(t) > 0 && t[len(t)-1].height == height {
		t = t[:len(t)-1]
	}
	return append(t, version{height, value})
}

type proposal struct {
	content       types.Proposal
	approvers     map[string]bool
	status        string
	decidedHeight uint64
}

const roleOwner, rolePayment = 1, 2

// The first bytes of leaves, from docs/formats-blocks.md.
const leafTransfer, leafOperation, leafSecondaryID = 129, 131, 132

// The outcome codes of docs/formats-blocks.md that are not rejections.
const codeSettled, codeDuplicate, codeSecondaryUnused, codeSecondaryUsed = 0, 1, 24, 25

// modelMutex guards the replayed state and the deferred checks.
var (
	modelMutex     sync.Mutex
	genesis        types.Genesis
	genesisHash    types.Hash
	tipHeight      atomic.Uint64
	blocks         []block
	entries        []entry
	firstOutcomes  = map[string]*firstOutcome{}
	includedHeight = map[types.Signature]uint64{}
	balances       = map[types.Account]timeline{}
	accountCounts  = map[string]timeline{}
	suspensions    = map[string]timeline{}
	keyRoles       = map[types.PublicKey]timeline{}
	keySpending    = map[types.PublicKey]timeline{}
	keyLimits      = map[types.PublicKey]types.KeyLimit{}
	stakes         = map[types.NodeID]timeline{}
	duePayouts     = map[types.NodeID]map[uint64]uint64{}
	accruedRewards = map[types.NodeID]float64{}
	penaltyHeights = map[types.NodeID]uint64{}
	proposals      []*proposal
	blockReward    uint64
	deferredChecks = map[uint64][]func(){}
	sentSignatures sync.Map
	// registrationCounts counts the settled register_incarnation operations of each validator.
	registrationCounts = map[types.NodeID]int{}
)

// deferCheck runs check under modelMutex once the replay has reached height.
func deferCheck(name string, height uint64, check func()) {
	addCount("checked "+name, 1)
	modelMutex.Lock()
	defer modelMutex.Unlock()
	if height < uint64(len(blocks)) {
		check()
	} else {
		deferredChecks[height] = append(deferredChecks[height], check)
	}
}

func getDepositAccount(validator types.NodeID) types.Account {
	return types.Account{Member: "deposit", Number: uint32(validator)}
}

func initializeModel(data []byte) {
	genesis, entries = types.Genesis{}, nil
	events, openedPayments = nil, nil
	clear(firstOutcomes)
	clear(openPayments)
	clear(reservedAmounts)
	clear(accruedRewards)
	must(0, json.Unmarshal(data, &genesis))
	genesisHash, blockReward, blocks = genesis.Hash(), genesis.BlockReward, []block{{time: genesis.Time, version: genesis.ProtocolVersion()}}
	balances[types.Account{Member: "treasury"}], accountCounts["treasury"] = timeline{
		{0, genesis.TreasuryBalance},
	}, timeline{
		{0, 1},
	}
	keyRoles[genesis.CooperativeKey] = timeline{{0, roleOwner}}
	for _, member := range genesis.Members {
		accountCounts[member.Name], keyRoles[member.OwnerKey] = timeline{
			{0, uint64(member.AccountCount)},
		}, timeline{
			{0, roleOwner},
		}
		for number := range member.AccountCount {
			balances[types.Account{Member: member.Name, Number: number}] = timeline{{0, member.OtherBalance}}
		}
		balances[types.Account{Member: member.Name}] = timeline{{0, member.Balance}}
	}
	for index, validator := range genesis.Validators {
		id := types.NodeID(index)
		balances[getDepositAccount(id)], stakes[id], duePayouts[id] = timeline{
			{0, validator.Deposit},
		}, timeline{
			{0, validator.Deposit},
		}, map[uint64]uint64{}
	}
}

func followChain() {
	for node := 0; ; {
		height := tipHeight.Load() + 1
		e := sendRequest(node, fmt.Sprintf("/v1/blocks/%d/raw", height), nil, height, time.Second)
		if e.Status != 200 {
			node = rand.IntN(firstColdHost)
			time.Sleep(10 * time.Millisecond)
			continue
		}
		checkConfidentiality(e.Path, e.Answer)
		var decoded types.Block
		must(0, codec.Decode([]byte(e.Answer), &decoded))
		modelMutex.Lock()
		replayBlock(&decoded)
		for _, check := range deferredChecks[height] {
			check()
		}
		delete(deferredChecks, height)
		modelMutex.Unlock()
		tipHeight.Store(height)
	}
}

func appendText8(output []byte, text string) []byte {
	return append(append(output, byte(len(text))), text...)
}

func encodeTransfer(t *types.Transfer) string {
	output := binary.BigEndian.AppendUint32(appendText8(nil, t.ID), t.From.Number)
	output = binary.BigEndian.AppendUint64(
		binary.BigEndian.AppendUint32(appendText8(output, t.To.Member), t.To.Number),
		t.Amount,
	)
	return string(binary.BigEndian.AppendUint16(output, uint16(len(t.Memo)))) + t.Memo
}

// listItems returns the content that identifies each item. That includes the kind, but not the terms.
func listItems(t *types.Transaction) (ids, contents []string) {
	if t.Operation != nil {
		return []string{t.Operation.ID}, []string{string(t.Operation.AppendItem(nil))}
	}
	for index := range t.Transfers {
		transfer := &t.Transfers[index]
		ids, contents = append(ids, transfer.ID), append(contents, transfer.Kind.String()+encodeTransfer(transfer))
	}
	return ids, contents
}

// hashItemLeaf returns the leaf of the item of t at offset. terms, unless nil, replace its own.
func hashItemLeaf(t *types.Transaction, offset int, code types.Outcome, key *types.PublicKey, terms *types.Terms) [32]byte {
	if t.Operation != nil {
		return hashLeaf(leafOperation, code, key, t.Member, string(t.Operation.AppendItem(nil)))
	}
	transfer := t.Transfers[offset]
	if terms != nil {
		transfer.Terms = *terms
	}
	return hashTransferLeaf(&transfer, "", code, key)
}

func hasExtendedItem(t *types.Transaction) bool {
	return slices.ContainsFunc(t.Transfers, func(transfer types.Transfer) bool { return transfer.Kind != 0 })
}

func listSecondaryIDs(transfer *types.Transfer) []string {
	return slices.DeleteFunc(slices.Clone(transfer.SecondaryIDs[:]), func(id string) bool { return id == "" })
}

func encodeSecondaryID(id, transferContent string) string {
	return string(appendText8(nil, id)) + transferContent
}

func hashLeaf(itemType byte, code types.Outcome, key *types.PublicKey, member, content string) [32]byte {
	prefix := []byte{itemType, byte(code)}
	return sha256.Sum256(append(appendText8(append(prefix, key[:]...), member), content...))
}

// computeRoot returns the zero hash if nodes has the wrong length.
func computeRoot(known map[int][32]byte, width int, nodes []byte) (root [32]byte) {
	for ; width > 1; width = (width + 1) / 2 {
		var parents []int
		for index := range known {
			parents = append(parents, index/2)
		}
		slices.Sort(parents)
		next := map[int][32]byte{}
		for _, parent := range slices.Compact(parents) {
			var pair []byte
			for child := 2 * parent; child < 2*parent+2; child++ {
				node, isKnown := known[child]
				if !isKnown && child < width {
					if len(nodes) < 32 {
						return root
					}
					node, nodes = [32]byte(nodes), nodes[32:]
				}
				pair = append(pair, node[:]...)
			}
			next[parent] = sha256.Sum256(pair)
		}
		known = next
	}
	if len(nodes) > 0 {
		return root
	}
	return known[0]
}

func applyEntry(e entry) {
	if !e.isGrouped() && getAvailable(e.from, e.height) < e.amount {
		reportViolation("overdraft", nil, "%+v", e)
	}
	balances[e.from] = balances[e.from].setValue(e.height, balances[e.from].getValue(e.height)-e.amount)
	balances[e.to] = balances[e.to].setValue(e.height, balances[e.to].getValue(e.height)+e.amount)
	entries, events = append(entries, e), append(events, e)
}

func hasAccount(account types.Account, height uint64) bool {
	return uint64(account.Number) < accountCounts[account.Member].getValue(height)
}

func allowsAccount(limit *types.KeyLimit, account types.Account) bool {
	return len(limit.Accounts) == 0 || slices.ContainsFunc(limit.Accounts, func(allowed types.AccountRange) bool {
		return allowed.First <= account.Number && account.Number <= allowed.Last
	})
}

// predictTransfers returns the outcome names that docs/ledger.md requires for the next transfers of t. An item of an
// extended kind must be the only one.
func predictTransfers(t *types.Transaction, next []types.Transfer, key types.PublicKey, height uint64, blockTime time.Time) (names []string) {
	deltas, isSeen := map[types.Account]uint64{}, map[string]bool{}
	limit, spent := keyLimits[key], keySpending[key].getValue(height)
	// The IDs of all transfers are used before any secondary ID.
	isReserved := map[string]bool{}
	for _, transfer := range t.Transfers {
		isReserved[transfer.ID] = true
	}
	isUsed := func(id string) bool { return isReserved[id] || firstOutcomes[t.Member+" "+id] != nil }
	for _, transfer := range next {
		name := "settled"
		switch {
		case isSeen[transfer.ID] || firstOutcomes[t.Member+" "+transfer.ID] != nil:
			name = "duplicate_id"
		case slices.ContainsFunc(listSecondaryIDs(&transfer), isUsed):
			name = "duplicate_payment"
		case !isPayment(&transfer):
			name = predictAction(&transfer, &limit, height)
		case suspensions[t.Member].getValue(height) == 1:
			name = "member_suspended"
		case !allowsAccount(&limit, transfer.From),
			limit.MaxPerTransfer > 0 && transfer.Amount > limit.MaxPerTransfer,
			limit.MaxPerDay > 0 && spent+transfer.Amount > limit.MaxPerDay:
			name = "key_limit_exceeded"
		case !hasAccount(transfer.From, height) || !hasAccount(transfer.To, height):
			name = "unknown_account"
		case transfer.Kind != 0:
			name = predictOpening(&transfer, height, blockTime)
		case getAvailable(transfer.From, height)+deltas[transfer.From] < transfer.Amount:
			name = "insufficient_funds"
		default:
			deltas[transfer.From] -= transfer.Amount
			deltas[transfer.To] += transfer.Amount
			spent += transfer.Amount
			for _, id := range listSecondaryIDs(&transfer) {
				isReserved[id] = true
			}
		}
		isSeen[transfer.ID], names = true, append(names, name)
	}
	if t.IsAtomic && slices.ContainsFunc(names, func(name string) bool { return name != "settled" }) {
		for index := range names {
			names[index] = strings.Replace(names[index], "settled", "atomic_failure", 1)
		}
	}
	return names
}

func applyOperation(member string, key types.PublicKey, o *types.Operation, height uint64, entryIndex uint32) {
	switch o.Kind {
	case "admit_member":
		accountCounts[o.Name], keyRoles[o.OwnerKey] = timeline{
			{height, uint64(o.AccountCount)},
		}, timeline{
			{height, roleOwner},
		}
	case "register_incarnation":
		registrationCounts[o.Node]++
	case "open_accounts":
		accountCounts[member] = accountCounts[member].setValue(
			height,
			accountCounts[member].getValue(height)+uint64(o.AccountCount),
		)
	case "change_keys":
		if o.OwnerKey != (types.PublicKey{}) {
			keyRoles[key], keyRoles[o.OwnerKey] = keyRoles[key].setValue(height, 0), timeline{{height, roleOwner}}
		}
		for _, added := range o.PaymentKeys {
			keyRoles[added] = keyRoles[added].setValue(height, rolePayment)
		}
		for _, removed := range o.RemovedKeys {
			keyRoles[removed] = keyRoles[removed].setValue(height, 0)
			delete(keyLimits, removed)
		}
		for _, limit := range o.KeyLimits {
			keyLimits[limit.Key] = limit
		}
	case "deposit":
		stakes[o.Node] = stakes[o.Node].setValue(height, stakes[o.Node].getValue(height)+o.Amount)
		applyEntry(entry{
			height, o.Amount, entryIndex, "deposit", o.ID, "", types.Account{Member: member, Number: o.FromNumber}, getDepositAccount(o.Node), nil, 0,
		})
	case "activate":
		old := o.Node - genesisValidatorCount
		stakes[o.Node] = timeline{{height, stakes[old].getValue(height)}}
		stakes[old], duePayouts[o.Node], duePayouts[old] = stakes[old].setValue(height, 0), duePayouts[old], nil
		applyEntry(entry{
			height, balances[getDepositAccount(old)].getValue(height), entryIndex, "deposit", o.ID, "", getDepositAccount(old), getDepositAccount(o.Node), nil, 0,
		})
	case "withdraw":
		amount := o.Amount
		if amount == 0 {
			amount = stakes[o.Node].getValue(height)
		}
		if rest := stakes[o.Node].getValue(
			height,
		) - amount; rest > genesis.MaxDeposit ||
			(rest > 0 && rest < genesis.MinDeposit) {
			reportViolation("deposit bounds", nil, "validator %d keeps %d at height %d", o.Node, rest, height)
		}
		stakes[o.Node] = stakes[o.Node].setValue(height, stakes[o.Node].getValue(height)-amount)
		duePayouts[o.Node][height+genesis.UnbondingBlocks+12] += amount
	case "create_proposal":
		proposals = append(
			proposals,
			&proposal{content: o.Proposal, approvers: map[string]bool{member: true}, status: "open"},
		)
	case "approve_proposal":
		target := proposals[o.ProposalNumber-1]
		if target.approvers[member] = true; fmt.Sprint(target.content) != fmt.Sprint(o.Proposal) ||
			target.status == "withdrawn" {
			reportViolation("proposal approval", nil, "approval %+v settled for %+v", o, target)
		}
	case "withdraw_proposal":
		proposals[o.ProposalNumber-1].status, proposals[o.ProposalNumber-1].decidedHeight = "withdrawn", height
	}
}

var nodeOperationKinds = []types.OperationKind{"signal_version", "activate", "register_incarnation", "attest_archive"}

// replaySecondaryIDs replays the items that follow a transfer with the outcome transferCode.
func replaySecondaryIDs(b *types.Block, transfer *item, transferCode types.Outcome, leaves map[int][32]byte) {
	usedCodes := map[types.Outcome]types.Outcome{
		codeSettled: codeSecondaryUsed, codeReserved: codeSecondaryReserved, codeQueued: codeSecondaryQueued,
	}
	for _, id := range listSecondaryIDs(&transfer.Transfer) {
		member, index := transfer.From.Member, len(leaves)
		code, expected := b.Results.Outcomes[index], cmp.Or(usedCodes[transferCode], codeSecondaryUnused)
		earlier := firstOutcomes[member+" "+id]
		if code != expected || (code != codeSecondaryUnused && earlier != nil) {
			reportViolation(
				"secondary ID",
				nil,
				"%s %s at height %d: %v, earlier %+v",
				member,
				id,
				b.Header.Height,
				code,
				earlier,
			)
		} else if code != codeSecondaryUnused {
			firstOutcomes[member+" "+id] = &firstOutcome{b.Header.Height, uint32(index), code, "", transfer}
		}
		leaves[index] = hashTransferLeaf(&transfer.Transfer, id, code, &transfer.key)
		addCount("outcome "+code.String(), 1)
	}
}

func replayTransaction(b *types.Block, current *block, t *types.Transaction, leaves map[int][32]byte) {
	height, key := b.Header.Height, t.Key
	if t.Approvals != nil {
		if key = t.Approvals.PublicKey(); len(t.Approvals.Signatures) < int(t.Approvals.Threshold) ||
			current.time.After(t.Approvals.Deadline) {
			reportViolation("approvals", nil, "height %d: %+v", height, t.Approvals)
		}
	}
	_, wasSent := sentSignatures.Load(t.Signature)
	wasSent = wasSent || isGatewayKey(key)
	role := keyRoles[key].getValue(height)
	if isSignedByNode := t.Operation != nil &&
		slices.Contains(
			nodeOperationKinds,
			t.Operation.Kind,
		); !isSignedByNode && (!wasSent || role == 0 || (role == rolePayment && t.Operation != nil)) ||
		current.time.After(t.Expiry) ||
		t.Expiry.Sub(current.time) > 5*time.Minute {
		reportViolation(
			"invalid transaction in block",
			nil,
			"height %d, sent %v, role %d, block time %v: %+v",
			height,
			wasSent,
			role,
			current.time,
			t,
		)
	}
	if t.UsesLegacyFormat || (b.Header.Version < newestVersion && hasThirdSecondaryID(t)) {
		reportViolation("transaction format", nil, "height %d has version %d: %+v", height, b.Header.Version, t)
	}
	if includedHeight[t.Signature] == 0 {
		includedHeight[t.Signature] = height
	}
	current.counts.TransactionCount++
	current.counts.TransferCount += len(t.Transfers)
	expected := predictTransfers(t, t.Transfers, key, height, current.time)
	ids, contents := listItems(t)
	isStepwise := hasExtendedItem(t)
	for offset, id := range ids {
		if isStepwise {
			expected[offset] = predictTransfers(t, t.Transfers[offset:offset+1], key, height, current.time)[0]
		}
		index := len(leaves)
		code, earlier, entryIndex := b.Results.Outcomes[index], firstOutcomes[t.Member+" "+id], uint32(
			len(b.Results.Penalties)+index,
		)
		leaves[index] = hashItemLeaf(t, offset, code, &key, nil)
		var transfer *item
		if t.Operation == nil {
			transfer = &item{Transfer: t.Transfers[offset], key: key, height: height, index: uint32(index), leaf: leaves[index]}
		}
		if (earlier != nil) != (code == codeDuplicate) {
			reportViolation("second outcome", nil, "%s %s: %v at height %d, earlier %+v", t.Member, id, code, height, earlier)
		} else if t.Operation == nil && expected[offset] != code.String() {
			reportViolation(
				"outcome",
				nil,
				"%s %s at height %d: %v, expected %s",
				t.Member,
				id,
				height,
				code,
				expected[offset],
			)
		}
		if earlier == nil {
			firstOutcomes[t.Member+" "+id] = &firstOutcome{height, uint32(index), code, contents[offset], transfer}
			recordGatewayItem(transfer, code)
		}
		addCount("outcome "+code.String(), 1)
		if t.Operation == nil {
			replaySecondaryIDs(b, transfer, code, leaves)
			current.counts.SecondaryIDCount += len(leaves) - index - 1
		}
		switch {
		case code == codeDuplicate:
			current.counts.DuplicateCount++
		case code == codeReserved || code == codeQueued:
			current.counts.OpenedCount++
			applyItem(transfer, code, entryIndex)
		case code != codeSettled:
			current.rejections = append(current.rejections, fmt.Sprint(t.Member, id, code))
		case t.Operation != nil:
			addCount("operation "+string(t.Operation.Kind), 1)
			applyOperation(t.Member, key, t.Operation, height, entryIndex)
		default:
			applyItem(transfer, code, entryIndex)
		}
	}
}

func replayBlock(b *types.Block) {
	height, firstEntry, leaves, treasury := b.Header.Height, len(
		entries,
	), map[int][32]byte{}, types.Account{
		Member: "treasury",
	}
	current := block{
		hash:        b.Header.Hash(),
		outcomeRoot: b.Header.OutcomeRoot,
		version:     b.Header.Version,
		time:        genesis.Time.Add(time.Duration(b.Header.Slot) * *slot),
	}
	if (height > 1 && b.Header.ParentHash != blocks[height-1].hash) || !current.time.After(blocks[height-1].time) ||
		b.CheckBody() != nil {
		reportViolation("chain", nil, "block %d does not extend its parent", height)
	}
	recordVersion(&b.Header)
	closeExpiredPayments(&b.Header, current.time)
	for index, penalty := range b.Results.Penalties {
		id := penalty.Validator
		if !isOffender(id) || penaltyHeights[id] != 0 ||
			penalty.Amount != balances[getDepositAccount(id)].getValue(height) {
			reportViolation("penalty", nil, "height %d: %+v", height, penalty)
		}
		addCount("penalties", 1)
		penaltyHeights[id], stakes[id], duePayouts[id] = height, stakes[id].setValue(height, 0), nil
		applyEntry(entry{height, penalty.Amount, uint32(index), "penalty", "", "", getDepositAccount(id), treasury, nil, 0})
	}
	for _, batch := range b.Batches {
		for current.counts.TransactionBytes += len(batch); len(batch) > 0; {
			raw, rest, err := types.ParseRawTransaction(batch)
			batch = must(rest, err)
			replayTransaction(b, &current, must(types.DecodeTransaction(raw.Bytes)), leaves)
		}
	}
	itemCount := len(leaves)
	replayLaterOutcomes(b, leaves)
	for _, changed := range entries[firstEntry:] {
		if balance := balances[changed.from].getValue(height); int64(balance) < int64(reservedAmounts[changed.from].getValue(height)) {
			reportViolation("overdraft", nil, "%v has %d after height %d", changed.from, int64(balance), height)
		}
	}
	if computeRoot(leaves, len(leaves), nil) != b.Header.OutcomeRoot {
		reportViolation("outcome root", nil, "height %d", height)
	}
	totalStake := getTotalStake(height - 1)
	accrueRewards(b, totalStake)
	decideProposals(height, totalStake)
	replayPayouts(b, uint32(len(b.Results.Penalties)+len(leaves)))
	counts := &current.counts
	primaryCount := itemCount - counts.SecondaryIDCount
	counts.OperationCount, counts.RejectedCount = primaryCount-counts.TransferCount, len(current.rejections)
	for _, moved := range entries[firstEntry:] {
		if moved.kind == "transfer" {
			counts.SettledCount++
		}
	}
	counts.PenaltyCount, counts.EntryCount, counts.ClosedCount = len(b.Results.Penalties), len(entries)-firstEntry, len(leaves)-itemCount
	blocks = append(blocks, current)
}

func getTotalStake(height uint64) (totalStake uint64) {
	for _, stake := range stakes {
		totalStake += stake.getValue(height)
	}
	return totalStake
}

func accrueRewards(b *types.Block, totalStake uint64) {
	height := b.Header.Height
	for id, stake := range stakes {
		if slices.ContainsFunc(
			slices.Concat(b.Votes.Certificates, b.Votes.LateVotes),
			func(vote types.Aggregate) bool { return vote.Signers.Has(id) },
		) {
			accruedRewards[id] += float64(blockReward) * float64(stake.getValue(height-1)) / float64(totalStake)
		}
	}
}

func decideProposals(height, totalStake uint64) {
	for _, p := range proposals {
		var approvingStake uint64
		for id, stake := range stakes {
			if p.status == "open" && p.approvers[genesis.Validators[id%genesisValidatorCount].Member] {
				approvingStake += stake.getValue(height - 1)
			}
		}
		if 3*approvingStake < 2*totalStake {
			continue
		}
		switch p.status, p.decidedHeight = "enacted", height; p.content.Kind {
		case "set-archive-nodes":
			addCount("passed archive lists", 1)
		case "suspend":
			suspensions[p.content.Member] = suspensions[p.content.Member].setValue(height, 1)
		case "resume":
			suspensions[p.content.Member] = suspensions[p.content.Member].setValue(height, 0)
		case "set-parameter":
			if addCount("enacted "+string(p.content.Parameter), 1); p.content.Parameter == "block_reward_minor_units" {
				blockReward = p.content.Value
			}
		}
	}
}

// replayPayouts applies the payouts and rewards of b, whose entries start at index.
func replayPayouts(b *types.Block, index uint32) {
	height, treasury := b.Header.Height, types.Account{Member: "treasury"}
	for _, payout := range b.Results.Payouts {
		if duePayouts[payout.Validator][height] != payout.Amount {
			reportViolation("payout", nil, "height %d: %+v", height, payout)
		}
		delete(duePayouts[payout.Validator], height)
		addCount("payouts", 1)
		applyEntry(entry{
			height, payout.Amount, index, "payout", "", "", getDepositAccount(payout.Validator), types.Account{Member: genesis.Validators[payout.Validator%genesisValidatorCount].Member}, nil, 0,
		})
		index++
	}
	for _, reward := range b.Results.Rewards {
		accruedRewards[reward.Validator] -= float64(reward.Amount)
		applyEntry(entry{
			height, reward.Amount, index, "reward", "", "", treasury, types.Account{Member: genesis.Validators[reward.Validator%genesisValidatorCount].Member}, nil, 0,
		})
		index++
	}
	for id := range stakes {
		if duePayouts[id][height] != 0 {
			reportViolation("missing payout", nil, "validator %d at height %d", id, height)
		}
		if rest := accruedRewards[id]; height%genesis.RewardIntervalBlocks == 0 && (rest < -0.001 || rest > 1.001) {
			reportViolation("rewards", nil, "validator %d has %f unpaid minor units at height %d", id, rest, height)
		}
	}
}
