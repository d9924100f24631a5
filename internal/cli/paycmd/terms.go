package paycmd

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/types"
)

// termsFlags make payments holds or queued payments.
type termsFlags struct {
	command *cobra.Command
	// kind is zero for plain transfers.
	kind     types.ItemKind
	duration time.Duration
	priority uint8
}

func (f *termsFlags) addFlags(command *cobra.Command) {
	f.command = command
	addDurationFlag := func(name, usage string, kind types.ItemKind) {
		command.Flags().Func(name, usage, func(text string) (err error) {
			f.kind = kind
			if f.duration, err = time.ParseDuration(text); err != nil || f.duration < time.Millisecond || f.duration > types.MaxOpenDuration {
				return fmt.Errorf("expected a positive duration of at most %gh, such as 7s or 30m", types.MaxOpenDuration.Hours())
			}
			return nil
		})
	}
	addDurationFlag("hold", "only reserve the amount, for `DURATION` or until the payee accepts or rejects it", types.ItemHold)
	addDurationFlag("queue", "wait up to `DURATION` for funds instead of being rejected", types.ItemQueued)
	command.Flags().Uint8Var(&f.priority, "priority", 0, "`NUMBER` from 0 to 255; a higher one leaves the account's queue first")
	command.MarkFlagsMutuallyExclusive("hold", "queue")
}

func (f *termsFlags) validateFlags() error {
	if f.kind != types.ItemQueued && f.command.Flags().Changed("priority") {
		return app.NewUsageError("--priority needs --queue")
	}
	return nil
}

// applyTerms gives transfers a deadline that counts from now.
func (f *termsFlags) applyTerms(ctx context.Context, c *app.Connection, transfers []types.Transfer) error {
	if f.kind == 0 || len(transfers) == 0 {
		return nil
	}
	if !c.Status.MinClientVersion.Rules().HasOpenPayments {
		return app.WithExitCode(app.ExitUnknownOutcome, fmt.Errorf("%w, which 'marrow protocol' does not show yet", types.ErrLegacyKind))
	}
	deadline, err := c.SelectDeadline(ctx, f.duration)
	f.setTerms(transfers, deadline)
	return app.WithExitCode(app.ExitUnknownOutcome, err)
}

func (f *termsFlags) setTerms(transfers []types.Transfer, deadline types.Deadline) {
	for index := 0; index < len(transfers) && f.kind != 0; index++ {
		transfers[index].Kind, transfers[index].Terms = f.kind, types.Terms{Deadline: deadline, Priority: f.priority}
	}
}
