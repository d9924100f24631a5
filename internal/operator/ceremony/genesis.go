package ceremony

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/types"
)

// BuildGenesis returns parameters with the members and validators of entries.
// They are sorted by name, so the order of entries does not affect the hash.
func BuildGenesis(parameters types.Genesis, entries []*Entry) (*types.Genesis, error) {
	genesis := &parameters
	genesis.Members, genesis.Validators, genesis.DecryptionKeys, genesis.OwnerHolders = nil, nil, nil, nil
	for _, entry := range slices.SortedFunc(slices.Values(entries), func(left, right *Entry) int { return cmp.Compare(left.Name, right.Name) }) {
		if err := appendFirm(genesis, &entry.Firm); err != nil {
			return nil, err
		}
	}
	genesis.LimitBlocksByAccounts()
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	return genesis, genesis.VerifyPossession(bls.NewScheme())
}

func appendFirm(genesis *types.Genesis, firm *Firm) error {
	balance, err := types.ParseAmount(firm.Balance, genesis.Decimals)
	genesis.Members = append(genesis.Members, types.GenesisMember{
		Name: firm.Name, OwnerKey: firm.OwnerKey, PaymentKeys: firm.PaymentKeys, AccountCount: firm.AccountCount, Balance: balance,
	})
	genesis.SetDecryptionKey(firm.Name, firm.DecryptionKey)
	if v := firm.Validator; v != nil {
		deposit, depositErr := parseDeposit(genesis, v.Deposit)
		err = errors.Join(err, depositErr)
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{
			Member: firm.Name, Key: v.Key, ProofOfPossession: v.ProofOfPossession, TransportKey: v.TransportKey, Addresses: v.Addresses, Deposit: deposit,
		})
	}
	if err != nil {
		return fmt.Errorf("entry of %s: %w", firm.Name, err)
	}
	return nil
}

func parseDeposit(genesis *types.Genesis, text string) (uint64, error) {
	deposit, err := types.ParseAmount(text, genesis.Decimals)
	if err == nil && (deposit < genesis.MinDeposit || deposit > genesis.MaxDeposit) {
		err = fmt.Errorf("deposit %s is outside the network's bounds of %s to %s",
			text, types.FormatAmount(genesis.MinDeposit, genesis.Decimals), types.FormatAmount(genesis.MaxDeposit, genesis.Decimals))
	}
	return deposit, err
}

// CheckEntry fails unless genesis gives the entry's firm exactly the keys,
// accounts, balance and validator of the entry, and nothing else.
func CheckEntry(genesis *types.Genesis, entry *Entry) error {
	actual, expected := *genesis, *genesis
	actual.Members = slices.DeleteFunc(slices.Clone(genesis.Members), func(member types.GenesisMember) bool { return member.Name != entry.Name })
	actual.Validators = slices.DeleteFunc(slices.Clone(genesis.Validators), func(v types.GenesisValidator) bool { return v.Member != entry.Name })
	actual.DecryptionKeys, expected.DecryptionKeys, expected.Members, expected.Validators = nil, nil, nil, nil
	actual.SetDecryptionKey(entry.Name, genesis.DecryptionKeys[entry.Name])
	if err := appendFirm(&expected, &entry.Firm); err != nil {
		return err
	}
	if actual.Hash() != expected.Hash() {
		return fmt.Errorf("the genesis does not match the entry of %s:\n  genesis: %+v %+v %v\n  entry:   %+v %+v %v", entry.Name,
			actual.Members, actual.Validators, actual.DecryptionKeys, expected.Members, expected.Validators, expected.DecryptionKeys)
	}
	return nil
}
