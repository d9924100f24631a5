package ledger

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/types"
)

// balancesFilePrefix names the format and its version. One unsigned LEB128 balance
// per account follows, in the order of Genesis.ListMembers.
const balancesFilePrefix = "marrow-genesis-balances 1\n"

// Exclusions are the keys that have no authority on a successor network.
type Exclusions struct {
	// Penalized keys lose their deposits to the treasury. Those of Removed keys return
	// to their members.
	Penalized, Removed types.Bitmap
	// Kept validators remain although they have left in a discarded block, or are only pending.
	Kept types.Bitmap
	// Added validators follow the remaining ones. Their deposits come from their members' accounts 0.
	Added []types.GenesisValidator
	// OwnerKeys, by member name, replace the owner keys of the exported state.
	OwnerKeys map[string]types.PublicKey
	// ConvictedKeys have signed conflicting votes. They can include keys that only a discarded block has registered.
	ConvictedKeys []bls.PublicKey
	revocations   Revocations
}

// AddRevocations excludes from a successor of registry what revocations has recorded.
func (e *Exclusions) AddRevocations(registry *Registry, revocations Revocations) {
	e.revocations = revocations
	for index := range registry.Validators {
		v := &registry.Validators[index]
		if keyHolder, isSlashed := revocations.resolveValidator(registry, v, e.Kept); isSlashed && v.Deposit() > 0 {
			e.Penalized.Add(v.Index)
		} else if keyHolder == nil && e.isCandidate(v) {
			e.Removed.Add(v.Index)
		}
	}
}

// isCandidate reports whether v runs the successor unless it is penalized or removed.
func (e *Exclusions) isCandidate(v *Validator) bool {
	return v.Status == StatusActive || (v.Status == StatusPending && v.Bonded > 0 && e.Kept.Has(v.Index))
}

// ExportGenesis returns the genesis of a network that continues from the committed
// state, and writes its balances file to output. The caller sets the time, the block
// and IDs hashes, and the proofs of possession that the state lacks.
func (l *Ledger) ExportGenesis(exclusions Exclusions, output io.Writer) (*types.Genesis, error) {
	registry, genesis := l.Registry(), new(*l.genesis)
	// A later key may have replaced an active one, which would then keep its deposit.
	for index := range exclusions.Removed.Union(exclusions.Penalized).All() {
		if registry.FindValidator(index) == nil {
			return nil, fmt.Errorf("validator %d cannot be removed or penalized: it is not registered at height %d", index, registry.Height)
		}
	}
	for name := range exclusions.OwnerKeys {
		if registry.FindMember(name) == nil {
			return nil, fmt.Errorf("--owner-key names %q, which is no member at height %d", name, registry.Height)
		}
	}
	genesis.Version, genesis.Members, genesis.DecryptionKeys, genesis.OwnerHolders = types.GenesisVersion, nil, nil, nil
	var credits map[string]uint64
	genesis.Validators, credits = registry.exportValidators(exclusions)
	retiredKeys := l.listRetiredVoteKeys(exclusions, genesis.Validators)
	if err := cmp.Or(registry.checkKeptValidators(exclusions), registry.checkAddedValidators(exclusions.Added, retiredKeys)); err != nil {
		return nil, err
	}
	genesis.Validators = append(genesis.Validators, exclusions.Added...)

	hasher := sha256.New()
	writer := bufio.NewWriter(io.MultiWriter(output, hasher))
	_, _ = writer.WriteString(balancesFilePrefix) // Flush returns the first error.
	for index := range registry.Members {
		member := &registry.Members[index]
		balances, _, err := l.BalanceRange(member.Name, 0, member.AccountCount)
		if err != nil {
			return nil, err
		}
		if balances[0], err = deductDeposits(balances[0]+credits[member.Name], member.Name, exclusions.Added, genesis.Decimals); err != nil {
			return nil, err
		}
		exported := types.GenesisMember{
			Name: member.Name, OwnerKey: member.OwnerKey, PaymentKeys: member.PaymentKeys,
			AccountCount: member.AccountCount, Restrictions: member.Restrictions,
		}
		exclusions.revocations.applyToMember(&exported, exclusions.OwnerKeys[member.Name])
		if !registry.Rules().HasGovernance {
			// startGovernance has not run yet. The founders follow the treasury.
			exported.IsSponsored = index == 0 || index > len(l.genesis.Members)
		}
		for _, balance := range balances {
			exported.Balance += balance
			_, _ = writer.Write(binary.AppendUvarint(writer.AvailableBuffer(), balance))
		}
		genesis.Members = append(genesis.Members, exported)
		exclusions.revocations.exportReaders(genesis, member, &exported)
	}
	if err := writer.Flush(); err != nil {
		return nil, err
	}
	treasury := genesis.Members[0]
	genesis.CooperativeKey, genesis.TreasuryBalance, genesis.Members = treasury.OwnerKey, treasury.Balance, genesis.Members[1:]
	// A value in genesis stays allowed, so one from a version without bounds must not be inherited.
	ranges := genesis.ProtocolVersion().Rules().ComputeRanges(l.genesis, treasury.Balance)
	parameters := ranges.ClampParameters(registry.Parameters)
	if !registry.Rules().HasIncarnations {
		parameters.MassRestartPercent = genesis.Parameters().MassRestartPercent
	}
	genesis.SetParameters(&parameters)
	genesis.Version5Time = registry.Version5Time
	genesis.Predecessor = &types.Predecessor{
		GenesisHash: l.genesis.Hash(), Height: registry.Height, BalancesHash: types.Hash(hasher.Sum(nil)),
		Observers:            registry.exportObservers(&exclusions.revocations),
		TreasuryAccountCount: treasury.AccountCount, TreasuryPaymentKeys: treasury.PaymentKeys, TreasuryRestrictions: treasury.Restrictions,
		RetiredVoteKeys: retiredKeys,
	}
	genesis.ArchiveNodes = registry.exportArchiveNodes(genesis)
	return genesis, nil
}

func (r *Registry) checkKeptValidators(exclusions Exclusions) error {
	var removed types.Bitmap
	for key := range exclusions.Removed.Union(exclusions.Penalized).All() {
		removed.Add(r.FindDepositHolder(key).Index)
	}
	for index := range exclusions.Kept.All() {
		if v := r.FindValidator(index); v == nil || !exclusions.isCandidate(v) || removed.Has(index) {
			return fmt.Errorf("validator %d cannot be kept: it is not active or pending with a deposit at height %d, is an offender, "+
				"has no agreed keys, or is in --remove-validator", index, r.Height)
		}
	}
	return nil
}

func (r *Registry) checkAddedValidators(added []types.GenesisValidator, retiredKeys []bls.PublicKey) error {
	for _, v := range added {
		switch {
		case r.FindMember(v.Member) == nil:
			return fmt.Errorf("--add-validator names %q, which is no member at height %d", v.Member, r.Height)
		case slices.Contains(retiredKeys, v.Key):
			return fmt.Errorf("the vote key that --add-validator gives %s is retired: create a new home with 'marrow init'", v.Member)
		}
	}
	return nil
}

// deductDeposits returns what the deposits of member among added leave of balance.
func deductDeposits(balance uint64, member string, added []types.GenesisValidator, decimals uint8) (uint64, error) {
	for _, v := range added {
		if v.Member != member {
			continue
		}
		if v.Deposit > balance {
			return 0, fmt.Errorf("--add-validator needs a deposit of %s, but account 0 of %s has %s left",
				types.FormatAmount(v.Deposit, decimals), member, types.FormatAmount(balance, decimals))
		}
		balance -= v.Deposit
	}
	return balance, nil
}

// listRetiredVoteKeys returns, sorted, the vote keys that are not those of successors. It omits the keys of
// registrations that are only pending or discarded, so that their members can repeat them.
func (l *Ledger) listRetiredVoteKeys(exclusions Exclusions, successors []types.GenesisValidator) []bls.PublicKey {
	keys, exported := slices.Concat(l.genesis.ListRetiredVoteKeys(), exclusions.ConvictedKeys), l.Registry()
	for _, registry := range append([]*Registry{exported}, exclusions.revocations.tips...) {
		for index := range registry.Validators {
			v := &registry.Validators[index]
			if hasLeft := v.Status != StatusPending && v.Status != StatusActive; hasLeft ||
				(registry == exported && (v.Status == StatusActive || exclusions.Penalized.Has(v.Index))) {
				keys = append(keys, v.Key)
			}
		}
	}
	slices.SortFunc(keys, func(left, right bls.PublicKey) int { return bytes.Compare(left[:], right[:]) })
	return slices.DeleteFunc(slices.Compact(keys), func(key bls.PublicKey) bool {
		return slices.ContainsFunc(successors, func(v types.GenesisValidator) bool { return v.Key == key })
	})
}

// exportValidators returns the active validators that remain, and by member the sum of
// all other deposits.
func (r *Registry) exportValidators(exclusions Exclusions) (validators []types.GenesisValidator, credits map[string]uint64) {
	var penalized, removed types.Bitmap
	for key := range exclusions.Removed.Union(exclusions.Penalized).All() {
		holder := r.FindDepositHolder(key).Index
		if removed.Add(holder); exclusions.Penalized.Has(key) && r.HasDeposit(key) {
			penalized.Add(holder)
		}
	}
	credits = map[string]uint64{}
	for index := range r.Validators {
		switch v := &r.Validators[index]; {
		case penalized.Has(v.Index):
			credits[types.TreasuryMember] += v.Deposit()
		case removed.Has(v.Index) || !exclusions.isCandidate(v):
			credits[v.Member] += v.Deposit()
		default:
			credits[v.Member] += v.Deposit() - v.Bonded
			keyHolder, _ := exclusions.revocations.resolveValidator(r, v, exclusions.Kept)
			validators = append(validators, types.GenesisValidator{
				Member: v.Member, Key: keyHolder.Key, ProofOfPossession: keyHolder.ProofOfPossession,
				TransportKey: keyHolder.TransportKey, Addresses: keyHolder.Addresses, Deposit: v.Bonded,
			})
		}
	}
	return validators, credits
}

func (r *Registry) exportObservers(revocations *Revocations) (observers []types.GenesisObserver) {
	for _, observer := range r.Observers {
		if !observer.IsRemoved && !revocations.isObserverRemoved(observer) {
			observers = append(observers, types.GenesisObserver{Member: observer.Member, TransportKey: observer.TransportKey, Addresses: observer.Addresses})
		}
	}
	return observers
}

// readSuccessorBalances returns the balances at height 0, in the order of ListMembers.
func readSuccessorBalances(genesis *types.Genesis, genesisFiles fs.FS) (*balanceTable, error) {
	if genesisFiles == nil {
		return nil, fmt.Errorf("a successor genesis needs its %s", types.GenesisBalancesFile)
	}
	file, err := genesisFiles.Open(types.GenesisBalancesFile)
	if err != nil {
		return nil, fmt.Errorf("a successor genesis needs its balances, which 'marrow genesis install' copies: %w", err)
	}
	defer file.Close()
	balances, err := decodeBalances(genesis, file)
	if err != nil {
		return nil, fmt.Errorf("%s does not match the genesis: %w", types.GenesisBalancesFile, err)
	}
	return balances, nil
}

func buildFoundingBalances(genesis *types.Genesis) *balanceTable {
	balances, endIndex := newBalanceTable(), uint32(0)
	for _, member := range genesis.ListMembers() {
		firstIndex := endIndex
		endIndex += member.AccountCount
		balances.grow(endIndex)
		balances.addDelta(firstIndex, member.Balance)
		for index := firstIndex + 1; member.OtherBalance > 0 && index < endIndex; index++ {
			balances.addDelta(index, member.OtherBalance)
		}
	}
	return balances
}

// decodeBalances checks each member's total, which is all that the genesis shows.
func decodeBalances(genesis *types.Genesis, input io.Reader) (*balanceTable, error) {
	hasher := sha256.New()
	reader := bufio.NewReader(io.TeeReader(input, hasher))
	if prefix, _ := reader.ReadSlice('\n'); string(prefix) != balancesFilePrefix {
		return nil, fmt.Errorf("file starts with %.32q, expected %q", prefix, balancesFilePrefix)
	}
	balances, index := newBalanceTable(), uint32(0)
	for _, member := range genesis.ListMembers() {
		remaining, endIndex := member.Balance+uint64(member.AccountCount-1)*member.OtherBalance, index+member.AccountCount
		for balances.grow(endIndex); index < endIndex; index++ {
			balance, err := binary.ReadUvarint(reader)
			if err != nil || balance > remaining || (index+1 == endIndex && balance != remaining) {
				return nil, errors.Join(fmt.Errorf("the balances of member %s do not sum to its total", member.Name), err)
			}
			if remaining -= balance; balance > 0 {
				balances.addDelta(index, balance)
			}
		}
	}
	if _, err := io.Copy(io.Discard, reader); err != nil {
		return nil, err
	}
	if hash := types.Hash(hasher.Sum(nil)); hash != genesis.Predecessor.BalancesHash {
		return nil, fmt.Errorf("SHA-256 is %v, expected %v", hash, genesis.Predecessor.BalancesHash)
	}
	return balances, nil
}
