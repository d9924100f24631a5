package app

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

var errZeroTime = errors.New("0001-01-01T00:00:00Z is the value of an unset date: pass a real time, or omit the flag")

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
	if f.day != "" {
		date, err := time.Parse(time.DateOnly, f.day)
		if err != nil {
			return from, to, NewUsageError("--day is %q, expected a date such as 2027-01-31", f.day)
		}
		if to = findStartOfDay(date.AddDate(0, 0, 1), zone); to.IsZero() {
			return from, to, NewUsageError("the end of --day %s: %w", f.day, errZeroTime)
		}
		return findStartOfDay(date, zone), to, nil
	}
	if from, err = ParseTime(f.from, zone); err != nil {
		return from, to, NewUsageError("--from is %q: %w", f.from, err)
	}
	if to, err = ParseTime(f.to, zone); err == nil && f.to != "" && to.IsZero() {
		err = errZeroTime
	}
	if err != nil {
		return from, to, NewUsageError("--to is %q: %w", f.to, err)
	}
	if !to.IsZero() && from.After(to) {
		return from, to, NewUsageError("--from %s is after --to %s", f.from, f.to)
	}
	return from, to, nil
}

// ParseTime returns the zero time for empty text. If zone is nil, a date is in UTC
// and a local time is refused, since its meaning would depend on the machine.
func ParseTime(text string, zone *time.Location) (time.Time, error) {
	if text = strings.Replace(text, " ", "T", 1); text == "" {
		return time.Time{}, nil
	}
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		return findStartOfDay(date, zone), nil
	}
	for _, layout := range []string{"2006-01-02T15:04:05", "2006-01-02T15:04"} {
		if instant, err := time.Parse(layout+"Z07:00", text); err == nil {
			return instant.UTC(), nil
		}
		if localTime, err := time.Parse(layout, text); err == nil && zone != nil {
			instants := listInstants(localTime, zone)
			if len(instants) != 1 {
				return time.Time{}, fmt.Errorf("this time occurs %d times in %v: add its UTC offset, such as +01:00", len(instants), zone)
			}
			return instants[0], nil
		}
	}
	return time.Time{}, errors.New("expected a date such as 2027-01-31, or a time with its zone such as 2027-01-31T17:00:00Z")
}

// subtractOffset converts localTime, whose fields are read in UTC, with the offset that zone has at reference.
func subtractOffset(localTime, reference time.Time, zone *time.Location) time.Time {
	_, offsetSeconds := reference.In(zone).Zone()
	return localTime.Add(-time.Duration(offsetSeconds) * time.Second)
}

// listInstants returns, in order, the instants at which the clocks of zone show
// localTime: none or two around an offset change, where time.Date would pick one.
func listInstants(localTime time.Time, zone *time.Location) (instants []time.Time) {
	for _, dayOffset := range []int{-1, 1} {
		instant := subtractOffset(localTime, localTime.AddDate(0, 0, dayOffset), zone)
		if subtractOffset(localTime, instant, zone).Equal(instant) {
			instants = append(instants, instant)
		}
	}
	return slices.CompactFunc(instants, time.Time.Equal)
}

// findStartOfDay returns the first instant of date in zone, or in UTC if zone is nil.
func findStartOfDay(date time.Time, zone *time.Location) time.Time {
	zone = cmp.Or(zone, time.UTC)
	if instants := listInstants(date, zone); len(instants) > 0 {
		return instants[0]
	}
	// The clocks skip midnight, so the day starts when the previous one ends.
	return subtractOffset(date, date.AddDate(0, 0, -1), zone)
}
