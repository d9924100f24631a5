package types

import (
	"fmt"

	"marlowe.example/marrow/internal/codec"
)

// ProtocolVersion selects the Rules under which a block is valid.
type ProtocolVersion uint8

// The protocol versions that this build implements.
const (
	// FirstProtocolVersion has headers without a version.
	FirstProtocolVersion ProtocolVersion = 1
	// MinLiveProtocolVersion is the lowest version of a new block. Blocks of lower
	// versions are only replayed.
	MinLiveProtocolVersion ProtocolVersion = 2
)

// Rules are the validity rules of one protocol version. Code reads a field of
// Rules, and never compares version numbers. Released rules never change.
type Rules struct {
	Version ProtocolVersion
	// HasVersionField is set if headers and state manifests encode Version.
	HasVersionField bool
	// HasHistoryRoot is set if Header.HistoryRoot commits to all earlier blocks,
	// Header.Turnover is set, and the state has what proofs need to skip eras.
	HasHistoryRoot bool
	// HasOutcomeKeys is set if an outcome's leaf names the key that signed the item.
	HasOutcomeKeys bool
}

// protocolRules[i] are the rules of version i+1.
var protocolRules = buildProtocolRules()

// buildProtocolRules defines each version by its changes to the previous one.
func buildProtocolRules() []Rules {
	version1 := Rules{Version: 1}

	version2 := version1
	version2.Version = 2
	version2.HasVersionField = true
	version2.HasHistoryRoot = true
	version2.HasOutcomeKeys = true

	return []Rules{version1, version2}
}

// MaxProtocolVersion returns the highest version that this build implements.
func MaxProtocolVersion() ProtocolVersion { return ProtocolVersion(len(protocolRules)) }

// Rules returns the rules of v, which must not be modified. Zero stands for
// version 1. A version above MaxProtocolVersion gets the newest rules, which are
// sufficient to hash its headers but not to execute its blocks.
func (v ProtocolVersion) Rules() *Rules {
	return &protocolRules[min(max(v, FirstProtocolVersion), MaxProtocolVersion())-1]
}

// CheckSupport returns an *UnsupportedVersionError if v exceeds MaxProtocolVersion.
func (v ProtocolVersion) CheckSupport() error {
	if v > MaxProtocolVersion() {
		return &UnsupportedVersionError{Version: v}
	}
	return nil
}

// Code defines the binary layout.
func (v *ProtocolVersion) Code(c *codec.Coder) { c.Uint8((*uint8)(v)) }

// UnsupportedVersionError reports a protocol version that needs a newer release.
type UnsupportedVersionError struct{ Version ProtocolVersion }

func (e *UnsupportedVersionError) Error() string {
	return fmt.Sprintf("the network uses protocol version %d, but this release supports versions up to %d: install a newer release",
		e.Version, MaxProtocolVersion())
}
