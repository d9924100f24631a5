package ledger

import "marlowe.example/marrow/types"

// Rules returns the rules of the block at Height.
func (r *Registry) Rules() *types.Rules { return r.Version.Rules() }

// NextVersion returns the protocol version of a new block at Height+1. The state
// determines it, so a leader has no choice.
func (r *Registry) NextVersion() types.ProtocolVersion {
	return max(r.Version, types.MinLiveProtocolVersion)
}

// selectChildVersion returns the protocol version of the block at Height+1.
// replayed is its header, or nil for a new block.
func (r *Registry) selectChildVersion(replayed *types.Header) (types.ProtocolVersion, error) {
	if replayed != nil && r.Version < types.MinLiveProtocolVersion && replayed.Rules().Version == r.Version {
		return r.Version, nil
	}
	return r.NextVersion(), r.NextVersion().CheckSupport()
}
