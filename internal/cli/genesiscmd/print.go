package genesiscmd

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/view"
	"marlowe.example/marrow/types"
)

// printGenesis shows everything that the genesis hash covers, except the proofs of possession.
func printGenesis(a *app.App, genesis *types.Genesis) error {
	supply, err := genesis.SumSupply()
	if err != nil {
		return err
	}
	view := genesisView{Genesis: genesis, deposits: map[string]uint64{}, set: genesis.ValidatorSet()}
	for _, validator := range genesis.Validators {
		view.deposits[validator.Member] += validator.Deposit
	}
	for _, name := range slices.Sorted(maps.Keys(view.deposits)) {
		if deposit := view.deposits[name]; view.set.ExceedsThird(deposit) {
			a.PrintNote("Note: %s has more than a third of the stake, so finality stops whenever it is offline.", name)
		} else if view.set.ReachesThird(deposit) {
			a.PrintNote("Note: %s has a third of the stake, which is enough to cause a fork.", name)
		}
	}
	return a.PrintResult(map[string]any{"hash": genesis.Hash(), "supply": view.formatAmount(supply), "genesis": genesis}, func() {
		a.PrintTable(view.listParameterRows(supply)...)
		a.PrintTable(view.listMemberRows()...)
		a.PrintTable(view.listValidatorRows()...)
		printGenesisArchiveNodes(a, genesis)
		if genesis.Predecessor != nil {
			a.PrintTable(view.listPredecessorRows()...)
		}
	})
}

// genesisView is a genesis with each member's sum of deposits.
type genesisView struct {
	*types.Genesis
	deposits map[string]uint64
	set      *types.ValidatorSet
}

func (g *genesisView) formatAmount(amount uint64) string {
	return types.FormatAmount(amount, g.Decimals)
}

func (g *genesisView) formatPeriod(blocks uint64) string {
	return fmt.Sprintf("%d blocks (%v)", blocks, g.SlotEnd(blocks).Sub(g.Time).Round(time.Millisecond))
}

func (g *genesisView) listParameterRows(supply uint64) []app.Row {
	parameters := g.Parameters()
	return []app.Row{
		{"Hash:", g.Hash()},
		{"Version:", g.Version},
		{"Start:", app.FormatTime(g.Time)},
		{"Slot:", g.SlotDuration()},
		{"Currency:", cmp.Or(g.Currency, "not named")},
		{"Decimals:", g.Decimals},
		{"Signature schemes:", fmt.Sprintf("%s for transactions, %s for votes", g.TransactionScheme, g.VoteScheme)},
		{"Unbonding:", g.formatPeriod(g.UnbondingBlocks)},
		{"Proposal period:", g.formatPeriod(parameters.ProposalBlocks)},
		{"Owner key delay:", g.formatPeriod(parameters.OwnerKeyDelayBlocks)},
		{"Mass restart:", formatMassRestart(parameters.MassRestartPercent)},
		{"Max block bytes:", g.MaxBlockBytes},
		{"Max block signatures:", g.MaxBlockSignatures},
		{"Max block transfers:", g.MaxBlockTransfers},
		{"Max opened accounts:", fmt.Sprintf("%d per member", g.MaxOpenedAccounts)},
		{"Deposits:", fmt.Sprintf("%s to %s per validator, at most %s per member",
			g.formatAmount(g.MinDeposit), g.formatAmount(g.MaxDeposit), g.formatAmount(g.MaxMemberDeposit))},
		{"Block reward:", g.formatAmount(g.BlockReward)},
		{"Reward interval:", g.formatPeriod(g.RewardIntervalBlocks)},
		{"Cooperative key:", g.CooperativeKey},
		{"Treasury:", g.formatAmount(g.TreasuryBalance)},
		{"Supply:", g.formatAmount(supply)},
	}
}

func formatMassRestart(percent uint64) string {
	if percent == 0 {
		return "disabled"
	}
	return fmt.Sprintf("needs %d%% of the stake", percent)
}

func (g *genesisView) listMemberRows() []app.Row {
	rows := []app.Row{{}, {"MEMBER", "ACCOUNTS", "BALANCE", "DEPOSIT", "STAKE", "OWNER_KEY", "DETAILS"}}
	for index := range g.Members {
		member := &g.Members[index]
		balance, deposit := member.Balance+uint64(member.AccountCount-1)*member.OtherBalance, g.deposits[member.Name]
		rows = append(rows, app.Row{
			member.Name, member.AccountCount, g.formatAmount(balance), g.formatAmount(deposit),
			app.FormatPercent(float64(deposit) / float64(g.set.TotalStake())), member.OwnerKey, g.formatMemberDetails(member),
		})
	}
	return rows
}

func (g *genesisView) formatMemberDetails(member *types.GenesisMember) string {
	var details []string
	if member.OtherBalance > 0 {
		details = append(details, g.formatAmount(member.OtherBalance)+" in each account after the first")
	}
	if member.IsSuspended {
		details = append(details, "suspended")
	}
	if member.IsSponsored {
		details = append(details, "sponsored")
	}
	for _, key := range member.PaymentKeys {
		details = append(details, "payment key "+view.FormatPaymentKey(key, apitypes.DescribeKeyLimits(member.KeyLimits, g.Decimals)))
	}
	for _, key := range g.OwnerHolders[member.Name] {
		details = append(details, "holder "+key.String())
	}
	if key, hasKey := g.DecryptionKeys[member.Name]; hasKey {
		details = append(details, "decryption key "+key.String())
	}
	return strings.Join(details, "; ")
}

func (g *genesisView) listValidatorRows() []app.Row {
	rows := []app.Row{{}, {"VALIDATOR", "MEMBER", "DEPOSIT", "ADDRESSES", "TRANSPORT_KEY", "VOTE_KEY"}}
	for index, v := range g.Validators {
		rows = append(rows, app.Row{index, v.Member, g.formatAmount(v.Deposit), strings.Join(v.Addresses, ","), v.TransportKey, v.Key})
		if !v.Incarnation.IsZero() {
			rows[len(rows)-1] = append(rows[len(rows)-1], fmt.Sprint("test incarnation ", v.Incarnation))
		}
	}
	return rows
}

func (g *genesisView) listPredecessorRows() []app.Row {
	predecessor := g.Predecessor
	rows := []app.Row{
		{},
		{"Predecessor:", predecessor.GenesisHash},
		{"Continues from:", fmt.Sprintf("block %d with hash %v", predecessor.Height, predecessor.BlockHash)},
		{types.GenesisBalancesFile + ":", "SHA-256 " + predecessor.BalancesHash.String()},
		{types.GenesisIDsFile + ":", "SHA-256 " + predecessor.IDsHash.String()},
		{"Treasury accounts:", predecessor.TreasuryAccountCount},
		{"Treasury details:", g.formatMemberDetails(&g.ListMembers()[0])},
	}
	if !g.Version5Time.IsZero() {
		rows = append(rows, app.Row{"Version 5 since:", g.Version5Time.Format(time.RFC3339Nano)})
	}
	for _, observer := range predecessor.Observers {
		rows = append(rows, app.Row{"Observer:", fmt.Sprintf("%v of %s %s", observer.TransportKey, observer.Member, strings.Join(observer.Addresses, ","))})
	}
	for _, key := range predecessor.RetiredVoteKeys {
		rows = append(rows, app.Row{"Retired vote key:", key})
	}
	return rows
}
