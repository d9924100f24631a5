package types

import (
	"errors"
	"fmt"
	"time"

	"marlowe.example/marrow/internal/base/codec"
)

// CodeOptionalTime codes a time in Unix milliseconds, and the zero time as 0.
func CodeOptionalTime(c *codec.Coder, value *time.Time) {
	var unixMilliseconds uint64
	if !value.IsZero() {
		unixMilliseconds = uint64(value.UnixMilli())
	}
	if c.Uint64(&unixMilliseconds); c.IsDecoding() && unixMilliseconds > 0 {
		*value = time.UnixMilli(int64(unixMilliseconds)).UTC()
	}
}

func (g *Genesis) validateVersion5Time() error {
	switch value := g.Version5Time; {
	case value.IsZero():
	case g.Predecessor == nil || !g.ProtocolVersion().Rules().HasItemKinds:
		return errors.New("version5_time needs a predecessor, and at least version 5")
	case value.UnixMilli() <= 0 || value.UnixMilli() > maxUnixMilliseconds || !value.Equal(value.Truncate(time.Millisecond)):
		return fmt.Errorf("version5_time is %v, expected whole milliseconds after 1970", value)
	}
	return nil
}
