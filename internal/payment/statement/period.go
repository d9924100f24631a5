package statement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// ErrZeroTime refuses a time that would stand for an open end.
var ErrZeroTime = errors.New("0001-01-01T00:00:00Z is the value of an unset date: pass a real time, or omit it")

// PeriodText is a period as a user states it: by Day, or by any of From and To.
type PeriodText struct {
	Day, From, To string
	// NamePrefix precedes the names day, from and to in errors.
	NamePrefix string
}

// ParseRange returns the zero time for an open end. zone is as for ParseTime.
func (p PeriodText) ParseRange(zone *time.Location) (from, to time.Time, err error) {
	if p.Day != "" {
		date, err := time.Parse(time.DateOnly, p.Day)
		if err != nil {
			return from, to, fmt.Errorf("%sday is %.64q, expected a date such as 2027-01-31", p.NamePrefix, p.Day)
		}
		if to = findStartOfDay(date.AddDate(0, 0, 1), zone); to.IsZero() {
			return from, to, fmt.Errorf("the end of %sday %s: %w", p.NamePrefix, p.Day, ErrZeroTime)
		}
		return findStartOfDay(date, zone), to, nil
	}
	if from, err = ParseTime(p.From, zone); err != nil {
		return from, to, fmt.Errorf("%sfrom is %.64q: %w", p.NamePrefix, p.From, err)
	}
	if to, err = ParseTime(p.To, zone); err == nil && p.To != "" && to.IsZero() {
		err = ErrZeroTime
	}
	if err != nil {
		return from, to, fmt.Errorf("%sto is %.64q: %w", p.NamePrefix, p.To, err)
	}
	if !to.IsZero() && from.After(to) {
		return from, to, fmt.Errorf("%[1]sfrom %[2]s is after %[1]sto %[3]s", p.NamePrefix, p.From, p.To)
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
