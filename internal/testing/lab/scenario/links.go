package scenario

import (
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/tomlfile"
)

// Links describes an emulated network of packets. RoundTrip and LossRatio apply between sites.
type Links struct {
	// MbitPerSecond limits each direction of each node's link, unless it is 0.
	MbitPerSecond float64           `toml:"mbit_per_second"`
	SiteCount     int               `toml:"sites"`
	RoundTrip     tomlfile.Duration `toml:"round_trip"`
	LossRatio     float64           `toml:"loss"`
}

// FindSite returns the site of all instances of a validator. SiteCount must be positive.
func (l *Links) FindSite(validatorIndex int) int { return validatorIndex % l.SiteCount }

// defineSites validates l, and adds the groups site0, site1 and so on.
func (l *Links) defineSites(r *resolver) error {
	switch isValid := l.MbitPerSecond >= 0 && l.RoundTrip.Duration >= 0 && l.LossRatio >= 0 && l.LossRatio < 1; {
	case !isValid:
		return fmt.Errorf("mbit_per_second is %v, round_trip %v and loss %v, expected none below 0 and a loss below 1",
			l.MbitPerSecond, l.RoundTrip, l.LossRatio)
	case l.SiteCount < 0 || l.SiteCount > len(r.deposits):
		return fmt.Errorf("sites is %d, expected 0 to %d", l.SiteCount, len(r.deposits))
	case l.SiteCount < 2 && (l.RoundTrip.Duration > 0 || l.LossRatio > 0):
		return errors.New("round_trip and loss need at least 2 sites")
	}
	for index := 0; index < len(r.deposits) && l.SiteCount > 0; index++ {
		name := fmt.Sprint("site", l.FindSite(index))
		if _, isRedefined := r.groups[name]; isRedefined {
			return fmt.Errorf("group %q is predefined", name)
		}
		r.resolved[name] = append(r.resolved[name], index)
	}
	return nil
}

// NeedsRouter reports whether the run emulates packets, which proxies cannot.
func (p *Plan) NeedsRouter() bool {
	return p.Links != nil || slices.ContainsFunc(p.Steps, func(step *Step) bool { return step.LinkMbitPerSecond > 0 })
}
