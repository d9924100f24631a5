package load

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"marlowe.example/marrow/internal/testing/lab/record"
	"marlowe.example/marrow/types"
)

func newTestGenesis(memberCount int, accountCount uint32) *types.Genesis {
	genesis := types.NewGenesis(time.Unix(0, 0))
	for index := range memberCount {
		genesis.Members = append(genesis.Members, types.GenesisMember{Name: fmt.Sprint("member", index), AccountCount: accountCount, OtherBalance: 1000})
	}
	return genesis
}

func drawTestTransactions(profile Profile, shard record.Shard) []*transaction {
	start := time.Unix(100, 0)
	payments, extras, _ := newWorkload(&profile, newAccountTable(newTestGenesis(640, 100), shard), 1, start).drawTick(start, 20_000)
	return append(payments, extras...)
}

func TestShardsShareNoAccountIDOrNode(t *testing.T) {
	profile := NewProfile()
	profile.BatchRatio, profile.DuplicateRatio, profile.OverdraftRatio = 0.01, 0.1, 0.1
	owners := map[any]int{}
	for shardIndex := range 3 {
		shard, err := NewShard(newTestGenesis(640, 100), []int{0, 1, 2, 3}, shardIndex, 3)
		if err != nil {
			t.Fatal(err)
		}
		var resources []any
		for _, node := range shard.Nodes {
			resources = append(resources, node)
		}
		for _, drawn := range drawTestTransactions(profile, shard) {
			if err := drawn.Validate(); err != nil {
				t.Fatal(err)
			}
			for _, transfer := range drawn.Transfers {
				resources = append(resources, transfer.ID, transfer.From.Number, transfer.To.Number)
			}
		}
		for _, resource := range resources {
			if owner, isOwned := owners[resource]; (isOwned && owner != shardIndex) || resource == uint32(0) {
				t.Fatalf("shard %d uses %T %v, which is not its own", shardIndex, resource, resource)
			}
			owners[resource] = shardIndex
		}
	}
}

func TestEachMemberPaysInTheShardOfItsNode(t *testing.T) {
	genesis := newTestGenesis(6, 100)
	for _, member := range genesis.Members[:4] {
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{Member: member.Name})
	}
	profile, start := NewProfile(), time.Unix(100, 0)
	shard := record.Shard{Index: 1, Count: 2, FirstAccount: 50, AccountCount: 49}
	g := NewGenerator(Config{Genesis: genesis, Shard: shard, Submitters: []Submitter{{member: "member0"}, {member: "member3"}}})
	w := newWorkload(&profile, g.accounts, 1, start)
	w.payingMembers = g.listPayingMembers()
	payments, _, _ := w.drawTick(start, 1000)
	payers, payees := map[string]bool{}, map[string]bool{}
	for _, payment := range payments {
		payers[payment.Member], payees[payment.Transfers[0].To.Member] = true, true
	}
	// member5 has no validator, and an odd index.
	if actual, expected := slices.Sorted(maps.Keys(payers)), []string{"member0", "member3", "member5"}; !slices.Equal(actual, expected) || len(payees) != 6 {
		t.Errorf("%v pay %d members, expected %v to pay 6", actual, len(payees), expected)
	}
}

func TestWorkloadIsSeededAndSkewedOverAllMembers(t *testing.T) {
	shard := record.Shard{Count: 1, FirstAccount: 1, AccountCount: 99}
	transactions := drawTestTransactions(NewProfile(), shard)
	if !reflect.DeepEqual(transactions, drawTestTransactions(NewProfile(), shard)) {
		t.Error("one seed gave two workloads")
	}
	members, senders := map[string]bool{}, map[types.Account]int{}
	for _, drawn := range transactions {
		members[drawn.Member] = true
		senders[drawn.Transfers[0].From]++
	}
	if busiestCount := slices.Max(slices.Collect(maps.Values(senders))); len(members) < 630 || len(senders) < 4000 || busiestCount < len(transactions)/20 {
		t.Errorf("%d members and %d accounts send, the busiest %d of %d transfers", len(members), len(senders), busiestCount, len(transactions))
	}
}

func TestBalanceCheckDetectsLostAndRepeatedTransfers(t *testing.T) {
	g := NewGenerator(Config{Genesis: newTestGenesis(2, 2), Shard: record.Shard{FirstAccount: 1, AccountCount: 1}})
	g.accounts.applyTransfer(&types.Transfer{From: g.accounts.getAccount(0), To: g.accounts.getAccount(1), Amount: 10})
	buildBalances := func(moved uint64) []record.Balances {
		return []record.Balances{{Amounts: []uint64{100 - moved}}, {Amounts: []uint64{100 + moved}}}
	}
	for _, moved := range []uint64{0, 10, 20} {
		if err := g.CheckBalances(buildBalances(0), buildBalances(moved)); (err == nil) != (moved == 10) {
			t.Errorf("the ledger moved %d of 10 minor units, and the error is %v", moved, err)
		}
	}
}

func TestProofWithoutCertificatesIsRecordedOnce(t *testing.T) {
	directory := t.TempDir()
	writer, err := record.NewWriter(directory)
	if err != nil {
		t.Fatal(err)
	}
	g := &Generator{Config: Config{Writer: writer}}
	proof := &types.FinalityProof{Justification: types.Justification{Header: types.Header{Height: 7}}}
	g.recordProof(0, proof)
	g.recordProof(1, proof)
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	if proofs, err := record.Proofs.ReadAll(directory); err != nil || len(proofs) != 1 || proofs[0].Finality.Header != proof.Header {
		t.Errorf("recorded proofs are %+v with error %v, expected one at height 7", proofs, err)
	}
}

func TestOldPaymentsAreSignedAgainAtTheirAge(t *testing.T) {
	profile, start := NewProfile(), time.Unix(100, 0)
	profile.OldIDRatio = 1
	shard := record.Shard{Count: 1, FirstAccount: 1, AccountCount: 99}
	w := newWorkload(&profile, newAccountTable(newTestGenesis(4, 100), shard), 1, start)
	payments, _, _ := w.drawTick(start, 3)
	if _, extras, _ := w.drawTick(start.Add(profile.OldIDAge.Duration-tickInterval), 1); len(extras) != 0 {
		t.Fatalf("%d payments are sent again before their age, expected none", len(extras))
	}
	_, extras, _ := w.drawTick(start.Add(profile.OldIDAge.Duration), 0)
	if !slices.EqualFunc(payments, extras, func(payment, repeat *transaction) bool {
		return slices.Equal(payment.Transfers, repeat.Transfers) && payment.isApplied == repeat.isApplied &&
			repeat.kind == record.KindResigned && repeat.Expiry.Sub(payment.Expiry) == profile.OldIDAge.Duration
	}) {
		t.Errorf("the repeats are %+v, expected the transfers of %+v with later expiries", extras, payments)
	}
}

// The digest is that of the workload before it had holds and queues, so that a scenario's seed keeps its meaning.
func TestPlainWorkloadKeepsItsRandomStream(t *testing.T) {
	profile := NewProfile()
	profile.BatchRatio, profile.DuplicateRatio, profile.InvalidRatio, profile.OverdraftRatio = 0.01, 0.1, 0.1, 0.1
	profile.HotRatio, profile.SecondaryIDRatio, profile.OldIDRatio = 0.2, 0.1, 0.1
	digest := sha256.New()
	for _, drawn := range drawTestTransactions(profile, record.Shard{Count: 1, FirstAccount: 1, AccountCount: 99}) {
		for _, transfer := range drawn.Transfers {
			_, _ = fmt.Fprintln(digest, drawn.kind, drawn.IsAtomic, transfer.ID, transfer.From, transfer.To, transfer.Amount)
		}
	}
	if actual, expected := fmt.Sprintf("%.8x", digest.Sum(nil)), "8a2e949a165b18c6"; actual != expected {
		t.Errorf("the workload's digest is %s, expected %s", actual, expected)
	}
}

func TestOpenPaymentsStayAmongTheShardsPayers(t *testing.T) {
	profile, start := NewProfile(), time.Unix(100, 0)
	profile.HoldRatio, profile.QueueRatio, profile.BatchRatio, profile.DuplicateRatio = 1, 0.5, 0.01, 0.1
	profile.RejectRatio, profile.SilenceRatio, profile.RaceRatio = 0.1, 0.1, 0.4
	shard := record.Shard{Index: 1, Count: 2, FirstAccount: 50, AccountCount: 49}
	w := newWorkload(&profile, newAccountTable(newTestGenesis(6, 100), shard), 1, start)
	w.payingMembers = []uint32{3, 5}
	payments, extras, _ := w.drawTick(start, 2000)
	for _, delayed := range w.delayed {
		extras = append(extras, delayed.transaction)
	}
	behaviors, kinds := map[payeeBehavior]bool{}, map[types.ItemKind]bool{}
	for _, drawn := range append(payments, extras...) {
		if err := drawn.Validate(); err != nil {
			t.Fatal(err)
		}
		if isRepeat := drawn.kind == record.KindDuplicate || drawn.kind == record.KindResigned; drawn.plan != nil && !isRepeat {
			behaviors[drawn.plan.behavior] = true
		} else if drawn.plan != nil {
			t.Fatalf("the repeat %+v has a plan, so its payee would answer twice", drawn)
		}
		for _, transfer := range drawn.Transfers {
			kinds[transfer.Kind] = true
			isOwn := shard.OwnsAccount(transfer.From) && shard.OwnsAccount(transfer.To)
			if transfer.Kind.HasDeadline() && (!isOwn || !slices.Contains([]string{"member3", "member5"}, transfer.To.Member)) {
				t.Fatalf("%+v leaves the accounts of member3 and member5 in the shard", transfer)
			}
		}
	}
	if len(behaviors) != int(behaviorCount) || !kinds[types.ItemQueued] || !kinds[types.ItemCancel] {
		t.Errorf("the behaviors are %v and the kinds %v, expected all %d, queued payments and cancels", behaviors, kinds, behaviorCount)
	}
}

func TestPaymentsGoToTheFirstNodeOfTheirMember(t *testing.T) {
	shard := record.Shard{Count: 1, FirstAccount: 1, AccountCount: 99}
	submitters := []Submitter{{member: "member7"}, {member: "member3"}, {member: "member7"}}
	g := NewGenerator(Config{Genesis: newTestGenesis(640, 100), Shard: shard, Submitters: submitters})
	payments := drawTestTransactions(NewProfile(), shard)
	byPosition, others := g.groupByOwnNode(payments)
	for position, member := range []string{"member7", "member3"} {
		expected := slices.DeleteFunc(slices.Clone(payments), func(payment *transaction) bool { return payment.Member != member })
		if len(expected) == 0 || !slices.Equal(byPosition[position], expected) {
			t.Errorf("submitter %d gets %d payments, expected the %d of %s", position, len(byPosition[position]), len(expected), member)
		}
	}
	if count := len(byPosition[0]) + len(byPosition[1]) + len(others); count != len(payments) {
		t.Errorf("%d payments are routed, expected %d", count, len(payments))
	}
}
