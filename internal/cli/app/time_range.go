package app

import (
	"errors"
	"time"
	_ "time/tzdata" // The container image and Windows have no time zone database.

	"github.com/spf13/cobra"

	"marlowe.example/marrow/internal/payment/statement"
)

// TimeRangeFlags select block times. They are resolved together, because a date depends on the zone.
type TimeRangeFlags struct {
	from, to, day string
}

func (a *App) AddTimeZoneFlag(command *cobra.Command) {
	command.Flags().Func("time-zone", "IANA `ZONE` of dates and printed times, such as Europe/London (default UTC)", func(name string) (err error) {
		if a.TimeZone, err = time.LoadLocation(name); err != nil || name == "Local" {
			return errors.New("expected an IANA name such as Europe/London or America/New_York")
		}
		return nil
	})
}

func (f *TimeRangeFlags) AddFlags(command *cobra.Command) {
	const syntax = ": an RFC 3339 `TIME`, or a date or local time in --time-zone"
	command.Flags().StringVar(&f.from, "from", "", "first block time, inclusive"+syntax)
	command.Flags().StringVar(&f.to, "to", "", "last block time, exclusive"+syntax)
	command.Flags().StringVar(&f.day, "day", "", "one business day: `DATE` from midnight to midnight in --time-zone")
	command.MarkFlagsMutuallyExclusive("day", "from")
	command.MarkFlagsMutuallyExclusive("day", "to")
}

// ResolveRange returns the zero time for an open end. zone is nil without --time-zone.
func (f *TimeRangeFlags) ResolveRange(zone *time.Location) (from, to time.Time, err error) {
	from, to, err = statement.PeriodText{Day: f.day, From: f.from, To: f.to, NamePrefix: "--"}.ParseRange(zone)
	return from, to, WithExitCode(ExitUsage, err)
}
