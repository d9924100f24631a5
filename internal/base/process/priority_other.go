//go:build !linux

package process

import "errors"

// SetPriorityRaised fails, because only Linux reports a crowded host.
func SetPriorityRaised(bool) error { return errors.ErrUnsupported }
