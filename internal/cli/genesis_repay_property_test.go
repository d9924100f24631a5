package cli

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/node/api/apitest"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

var forkSeedCount = flag.Int("fork-seeds", 4, "number of random forks in TestRandomForkIsRepaidOnceFromEveryBlock")

const (
	randomBranchLength = 3
	randomMemberCount  = 5
	// fundsUnit makes about a third of the random payments lack funds. An amount's remainder identifies its payment.
	fundsUnit = testnet.DefaultBalance / 4
)

// modelSettlement is a transfer that a random branch has settled.
type modelSettlement struct {
	types.Transfer
	height uint64
	key    types.PublicKey
}

func getMemberID(transfer types.Transfer) [2]string {
	return [2]string{transfer.From.Member, transfer.ID}
}

// randomBranch is one side of a random fork. Only member-4 changes its keys.
type randomBranch struct {
	*forkFixture
	sideIndex   int
	ownerKey    *types.PrivateKey
	paymentKeys []*types.PrivateKey
	// grantors are the owner keys that have installed keys after the fork point.
	grantors    map[types.PublicKey]types.PublicKey
	revokedKeys map[types.PublicKey]bool
	// rejectionCounts and usedIDs let each payment be retried only after a rejection.
	rejectionCounts map[uint64]int
	usedIDs         map[[2]string]bool
	settlements     []modelSettlement
}

// getPaymentNumber is equal for all attempts of a payment, and for all attempts of its return.
func getPaymentNumber(transfer types.Transfer) uint64 {
	if _, isReturn := transfer.ParseReturn(); isReturn {
		return transfer.Amount + 1
	}
	return transfer.Amount
}

// generateOrders returns the payments that the members want to make, of which those with several transfers are all-or-nothing.
func generateOrders(random *rand.Rand) (orders [][]types.Transfer) {
	for number := range uint64(10) {
		payer, transfers := []int{2, 4, 4, random.IntN(randomMemberCount)}[random.IntN(4)], []types.Transfer{}
		for leg := range []uint64{1, 1, 1, 2}[random.IntN(4)] {
			payee := (payer + 1 + random.IntN(randomMemberCount-1)) % randomMemberCount
			transfers = append(transfers, newPayment(fmt.Sprintf("order-%d-%d", number, leg), payer, payee, random.Uint64N(4)*fundsUnit+100+10*number+2*leg))
		}
		orders = append(orders, transfers)
	}
	return orders
}

func (b *randomBranch) signAttempt(random *rand.Rand, transfers ...types.Transfer) []byte {
	if b.usedIDs[getMemberID(transfers[0])] {
		return nil
	}
	b.usedIDs[getMemberID(transfers[0])] = true
	keys := []*types.PrivateKey{b.MemberKeys[transfers[0].From.Member[len("member-")]-'0']}
	if transfers[0].From.Member == "member-4" {
		keys = append(slices.Clone(b.paymentKeys), b.ownerKey)
	}
	return b.signPayment(keys[random.IntN(len(keys))], transfers...)
}

func (b *randomBranch) signRandomKeyChange(random *rand.Rand, height int) []byte {
	signer, newKey := b.ownerKey, b.getKey(10*height+b.sideIndex)
	var operation types.Operation
	switch choice := random.IntN(4); {
	case choice == 0:
		operation.OwnerKey, b.ownerKey, b.revokedKeys[signer.PublicKey()] = newKey.PublicKey(), newKey, true
	case choice == 1:
		operation.PaymentKeys, b.paymentKeys = []types.PublicKey{newKey.PublicKey()}, append(b.paymentKeys, newKey)
	case choice == 2 && len(b.paymentKeys) > 0:
		removedKey := b.paymentKeys[0].PublicKey()
		operation.RemovedKeys, b.paymentKeys, b.revokedKeys[removedKey] = []types.PublicKey{removedKey}, b.paymentKeys[1:], true
	default:
		return nil
	}
	b.grantors[newKey.PublicKey()] = signer.PublicKey()
	return b.signKeyChange(signer, fmt.Sprint("keys-", height, "-", b.sideIndex), operation)
}

func (b *randomBranch) appendRandomBlock(random *rand.Rand, orders [][]types.Transfer) {
	var batch []byte
	for range 7 {
		transfers := slices.Clone(orders[random.IntN(len(orders))])
		for index := range transfers {
			if count := b.rejectionCounts[transfers[index].Amount]; count > 0 {
				transfers[index].ID += fmt.Sprint("-retry-", count, "-", b.sideIndex)
			}
		}
		batch = append(batch, b.signAttempt(random, transfers...)...)
	}
	for _, settled := range b.settlements {
		if _, isReturn := settled.ParseReturn(); !isReturn && settled.Amount >= 100 && random.IntN(3) == 0 {
			batch = append(batch, b.signAttempt(random, types.NewReturn(settled.Transfer, 1+b.rejectionCounts[settled.Amount+1]))...)
		}
	}
	side := b.Sides[b.sideIndex]
	if batch = append(batch, b.signRandomKeyChange(random, len(side.Blocks))...); len(batch) > 0 {
		appendBlock(side, batch)
	} else {
		appendBlock(side)
	}
	for item := range side.Blocks[len(side.Blocks)-1].Block.Items() {
		switch {
		case item.Kind == types.ItemOperation:
			apitest.AssertEqual(b.t, "outcome of a key change", item.Outcome, types.OutcomeSettled)
		case item.Outcome == types.OutcomeSettled:
			b.settlements = append(b.settlements, modelSettlement{item.Transfer(), side.Tip.Header.Height, *item.Key})
		default:
			b.rejectionCounts[getPaymentNumber(item.Transfer())]++
		}
	}
}

// randomFork is a fork whose members agree on the last owner key of branches[0] if both branches have replaced it.
type randomFork struct {
	*forkFixture
	branches [2]*randomBranch
	orders   [][]types.Transfer
	ownerKey *types.PrivateKey
	flags    string
}

func generateFork(t *testing.T, random *rand.Rand) *randomFork {
	f := &randomFork{forkFixture: newForkFixture(t), orders: generateOrders(random)}
	originalKey := f.MemberKeys[4]
	for index := range f.branches {
		f.branches[index] = &randomBranch{
			forkFixture: f.forkFixture, sideIndex: index, ownerKey: originalKey, paymentKeys: []*types.PrivateKey{f.getKey(0)},
			grantors: map[types.PublicKey]types.PublicKey{}, revokedKeys: map[types.PublicKey]bool{},
			rejectionCounts: map[uint64]int{}, usedIDs: map[[2]string]bool{},
		}
		for range randomBranchLength {
			f.branches[index].appendRandomBlock(random, f.orders)
		}
	}
	if f.ownerKey = f.branches[0].ownerKey; f.ownerKey == originalKey {
		f.ownerKey = f.branches[1].ownerKey
	} else if f.branches[1].ownerKey != originalKey {
		f.flags = "--owner-key member-4=" + f.ownerKey.PublicKey().String()
	}
	writeBranchHomes(t, f.Fork)
	return f
}

// isRevoked reports whether key, or a key that has installed it, was revoked only by the other
// branch, or is an owner key whose replacement on this branch the members refuse.
func (f *randomFork) isRevoked(sideIndex int, key types.PublicKey) bool {
	own, other := f.branches[sideIndex], f.branches[1-sideIndex]
	isRefused := sideIndex == 1 && key == f.MemberKeys[4].PublicKey()
	grantor, isGranted := own.grantors[key]
	return (other.revokedKeys[key] && (!own.revokedKeys[key] || isRefused)) || (isGranted && f.isRevoked(sideIndex, grantor))
}

// hasRevokedTransfer reports whether the blocks of a side up to height have a transfer that only revoked keys have signed.
func (f *randomFork) hasRevokedTransfer(sideIndex int, height uint64) bool {
	return slices.ContainsFunc(f.branches[sideIndex].settlements, func(own modelSettlement) bool {
		return own.height <= height && f.isRevoked(sideIndex, own.key) &&
			!slices.ContainsFunc(f.branches[1-sideIndex].settlements, func(other modelSettlement) bool {
				return getMemberID(other.Transfer) == getMemberID(own.Transfer) && !f.isRevoked(1-sideIndex, other.key)
			})
	})
}

// startSuccessor starts a network with the members' balances and keys of the export in directory, and a treasury that can fund them.
func startSuccessor(t *testing.T, directory string) (*apitest.Network, *apitest.Node) {
	exported := readExportedGenesis(directory)
	network := apitest.NewNetwork(t, testnet.Config{UseRealBLS: true, Stakes: []uint64{1000_00, 1000_00, 1000_00, 1000_00, 1000_00}, Edit: func(genesis *types.Genesis) {
		genesis.TreasuryBalance = 1000 * testnet.DefaultBalance
		for index, member := range exported.Members {
			founder := &genesis.Members[index]
			founder.OwnerKey, founder.PaymentKeys, founder.Balance = member.OwnerKey, member.PaymentKeys, member.Balance
		}
	}})
	node := network.AddNode(apitest.Options{})
	network.StartFinalizing()
	writeJSONFile(directory+"/"+home.GenesisFile, network.Genesis)
	return network, node
}

// repayAll runs the command once for each of the members, and reports whether nothing remains.
func repayAll(t *testing.T, node *apitest.Node, directory string, memberIndexes []int) (isComplete bool) {
	isComplete = true
	for _, index := range memberIndexes {
		err := runRepayCommand(t, node, fmt.Sprintf("%s --key member-%d.key", directory, index))
		if isComplete = isComplete && err == nil; err != nil && app.GetExitCode(err) != app.ExitUnknownOutcome {
			t.Fatalf("repayment of member-%d: %v", index, err)
		}
	}
	return isComplete
}

// checkPaidTransfers checks what must hold after any number of repayments. It returns the transfers
// that the exported blocks or the successor have settled.
func (f *randomFork) checkPaidTransfers(t *testing.T, node *apitest.Node, sideIndex int, height uint64) map[[2]string]types.Transfer {
	paid, repayable := map[[2]string]types.Transfer{}, map[[2]string]types.Transfer{}
	for index, branch := range f.branches {
		for _, settled := range branch.settlements {
			if index == sideIndex && settled.height <= height {
				paid[getMemberID(settled.Transfer)] = settled.Transfer
			} else if !f.isRevoked(index, settled.key) {
				repayable[getMemberID(settled.Transfer)] = settled.Transfer
			}
		}
	}
	for _, entry := range testnet.Must(node.Client.ListEntries(t.Context(), client.EntryQuery{Limit: 1000})).Entries {
		id := [2]string{entry.From.Member, entry.ID}
		if _, isExported := paid[id]; isExported {
			t.Errorf("%v is repaid although the exported blocks have it", id)
		} else if transfer, isRepayable := repayable[id]; isRepayable {
			paid[id] = transfer
		} else if entry.From.Member != types.TreasuryMember {
			t.Errorf("%v is repaid although only a revoked key has signed it", id)
		}
	}
	counts := map[uint64]int{}
	for id, transfer := range paid {
		if counts[getPaymentNumber(transfer)]++; transfer.Amount >= 100 && counts[getPaymentNumber(transfer)] > 1 {
			t.Errorf("the payment of %v is paid twice", id)
		}
		if originalID, isReturn := transfer.ParseReturn(); isReturn && paid[[2]string{transfer.To.Member, originalID}].Amount != transfer.Amount {
			t.Errorf("%v returns %q, which is not paid", id, originalID)
		}
	}
	for _, transfers := range f.orders {
		if first, last := transfers[0], transfers[len(transfers)-1]; counts[first.Amount] != counts[last.Amount] {
			t.Errorf("the transaction of %q and %q is paid in part", first.ID, last.ID)
		}
	}
	return paid
}

func (f *randomFork) checkRecovery(t *testing.T, random *rand.Rand, sideIndex int, height uint64) {
	directory, err := f.exportBlock(sideIndex, height, f.flags)
	if err != nil || f.hasRevokedTransfer(sideIndex, height) {
		requireErrorText(t, err, "--keep-conflicts")
		directory = testnet.Must(f.exportBlock(sideIndex, height, f.flags+" --keep-conflicts"))
		apitest.AssertEqual(t, "a kept transfer is listed", len(readListedTransfers(directory+"/kept-conflicts.csv")) > 0, true)
	}
	network, node := startSuccessor(t, directory)
	repayAll(t, node, directory, random.Perm(randomMemberCount))
	f.checkPaidTransfers(t, node, sideIndex, height)
	// The branches can have spent the same money.
	var funding []types.Transfer
	for index := range randomMemberCount {
		funding = append(funding, newPayment(fmt.Sprint("funding-", index), 0, index, 100*testnet.DefaultBalance))
		funding[index].From.Member = types.TreasuryMember
	}
	testnet.Must(node.Client.Pay(t.Context(), network.CooperativeKey, funding, nil))
	// A return can wait for the payment of a member that runs later.
	const maxRoundCount = 3
	for round, members := 1, random.Perm(randomMemberCount); !repayAll(t, node, directory, members); round++ {
		if round == maxRoundCount {
			t.Fatalf("transfers remain after %d rounds although every member has funds", round)
		}
	}
	paid, conflicts := f.checkPaidTransfers(t, node, sideIndex, height), readListedTransfers(directory+"/conflicting-transfers.csv")
	for index, branch := range f.branches {
		for _, settled := range branch.settlements {
			id := getMemberID(settled.Transfer)
			_, isPaid := paid[id]
			if isListed := slices.Contains(conflicts, id); isPaid == isListed {
				t.Errorf("%v of branch %d: paid is %t and listed is %t, expected exactly one", id, index, isPaid, isListed)
			}
			_, isReturn := settled.ParseReturn()
			if !isPaid && !isReturn && id[0] != "member-4" && f.branches[1-index].rejectionCounts[settled.Amount] == 0 && branch.rejectionCounts[settled.Amount] == 0 {
				t.Errorf("%v is not paid although no branch contradicts it", id)
			}
		}
	}
}

func TestRandomForkIsRepaidOnceFromEveryBlock(t *testing.T) {
	for seed := range uint64(*forkSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			f := generateFork(t, random)
			for index, key := range append(slices.Clone(f.MemberKeys[:4]), f.ownerKey) {
				testnet.Must(0, home.WriteSigningKey(fmt.Sprintf("member-%d.key", index), key, ""))
			}
			for sideIndex := range f.branches {
				// Height 1 is the common block.
				for height := uint64(1 + sideIndex); height <= 1+randomBranchLength; height++ {
					t.Run(fmt.Sprintf("side %d height %d", sideIndex, height), func(t *testing.T) { f.checkRecovery(t, random, sideIndex, height) })
				}
			}
		})
	}
}
