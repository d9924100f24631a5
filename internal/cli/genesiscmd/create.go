package genesiscmd

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/keycmd"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/ceremony"
	"marlowe.example/marrow/types"
)

// amountParameter is a flag that is parsed once --decimals is known.
type amountParameter struct {
	flag, usage, text string
	destination       *uint64
}

// genesisParameters holds the flags of "marrow genesis create".
type genesisParameters struct {
	*types.Genesis
	slot, unbonding, proposalPeriod, ownerKeyDelay time.Duration
	massRestartPercent                             uint64
	amounts                                        []*amountParameter
}

func newCreateGenesisCommand(a *app.App) *cobra.Command {
	parameters := &genesisParameters{Genesis: types.NewGenesis(time.Now())}
	var outputPath string
	var archiveNodes []string
	command := a.NewCommand("create ENTRY... --cooperative-key KEY", "Combine the firms' entries into a genesis file", func(_ context.Context, paths []string) (err error) {
		if err := parameters.applyFlags(); err != nil {
			return app.WithExitCode(app.ExitUsage, err)
		}
		entries := make([]*ceremony.Entry, len(paths))
		for index, path := range paths {
			if entries[index], err = home.ParseFile(path, ceremony.ParseEntry); err != nil {
				return err
			}
		}
		genesis, err := ceremony.BuildGenesis(*parameters.Genesis, entries)
		if err != nil {
			return err
		}
		if err := setArchiveNodes(genesis, archiveNodes); err != nil {
			return err
		}
		if err := app.WriteGenesis(outputPath, genesis); err != nil {
			return err
		}
		a.PrintLine("Created %s. Send it to every firm, and publish its hash through another channel.", outputPath)
		return printGenesis(a, genesis)
	})
	command.Flags().StringVar(&outputPath, "output", home.GenesisFile, "`FILE` to create")
	command.Flags().StringArrayVar(&archiveNodes, "archive-node", nil,
		"`MEMBER=DOMAIN`: this member's validator keeps every block, in that failure domain (repeatable; default the five largest)")
	parameters.addFlags(command)
	return command
}

func (p *genesisParameters) addFlags(command *cobra.Command) {
	keycmd.AddPublicKeyFlag(command, &p.CooperativeKey, "cooperative-key", "key that admits members and controls the treasury")
	app.AddTimeFlag(command, &p.Time, "start", "start of the first slot (default now)")
	flags := command.Flags()
	flags.DurationVar(&p.slot, "slot", p.SlotDuration(), "slot duration")
	flags.DurationVar(&p.unbonding, "unbonding", time.Duration(p.UnbondingBlocks)*p.SlotDuration(), "unbonding period")
	flags.DurationVar(&p.proposalPeriod, "proposal-period", types.DefaultProposalPeriod, "time in which a proposal must be approved")
	flags.DurationVar(&p.ownerKeyDelay, "owner-key-delay", types.DefaultOwnerKeyDelay, "time in which an owner key can object to its approved replacement")
	flags.Uint64Var(&p.massRestartPercent, "mass-restart-percent", types.DefaultMassRestartPercent,
		"`PERCENT` of the stake that resumes finality beside one registered validator: 90 to 100, or 0 for never")
	flags.Uint8Var(&p.Decimals, "decimals", p.Decimals, "`NUMBER` of decimals of every amount")
	flags.StringVar(&p.Currency, "currency", "", "ISO 4217 `CODE` of every amount, such as EUR")
	p.amounts = []*amountParameter{
		{flag: "treasury", usage: "opening balance of the treasury", destination: &p.TreasuryBalance},
		{flag: "block-reward", usage: "reward per block, which the treasury pays", destination: &p.BlockReward},
		{flag: "min-deposit", usage: "lowest deposit of a validator", destination: &p.MinDeposit},
		{flag: "max-deposit", usage: "highest deposit of a validator", destination: &p.MaxDeposit},
		{flag: "max-member-deposit", usage: "highest sum of one member's deposits", destination: &p.MaxMemberDeposit},
	}
	for _, amount := range p.amounts {
		// The defaults are whole units, so they are valid with any number of decimals.
		wholeUnits, _, _ := strings.Cut(types.FormatAmount(*amount.destination, p.Decimals), ".")
		flags.StringVar(&amount.text, amount.flag, wholeUnits, amount.usage+": an `AMOUNT`")
	}
}

func (p *genesisParameters) applyFlags() (err error) {
	if p.slot <= 0 || p.slot%time.Millisecond != 0 || p.unbonding <= 0 {
		return fmt.Errorf("--slot is %v and --unbonding is %v, expected positive whole milliseconds", p.slot, p.unbonding)
	}
	if p.proposalPeriod <= 0 || p.ownerKeyDelay <= 0 {
		return fmt.Errorf("--proposal-period is %v and --owner-key-delay is %v, expected positive durations", p.proposalPeriod, p.ownerKeyDelay)
	}
	p.SlotMilliseconds = uint32(min(p.slot.Milliseconds(), math.MaxUint32))
	p.UnbondingBlocks, p.ProposalBlocks, p.OwnerKeyDelayBlocks = p.CountSlots(p.unbonding), p.CountSlots(p.proposalPeriod), p.CountSlots(p.ownerKeyDelay)
	if p.massRestartPercent != types.DefaultMassRestartPercent {
		p.MassRestartPercent = &p.massRestartPercent
	}
	for _, amount := range p.amounts {
		if *amount.destination, err = types.ParseAmount(amount.text, p.Decimals); err != nil {
			return fmt.Errorf("--%s: %w", amount.flag, err)
		}
	}
	return nil
}
