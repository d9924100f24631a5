package check

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"marlowe.example/marrow/client"
	"marlowe.example/marrow/types"
)

func hasParameter(listed *client.Proposal, content *types.Proposal) bool {
	value, err := strconv.ParseUint("0"+strings.Replace(listed.Value, ".", "", 1), 10, 64)
	name := strings.TrimSuffix(string(content.Parameter), "_minor_units")
	return err == nil && value == content.Value && listed.Parameter == name
}

// listEnactments returns the proposals that took effect during the run, in that order.
// It reads the closing list, because only shard 0 has the operations.
func (s *shard) listEnactments() []client.Proposal {
	enacted := slices.DeleteFunc(slices.Clone(s.Closing.Proposals), func(listed client.Proposal) bool {
		return listed.Status != "enacted" || listed.EndHeight <= s.Opening.Height
	})
	slices.SortStableFunc(enacted, func(a, b client.Proposal) int { return cmp.Compare(a.EndHeight, b.EndHeight) })
	return enacted
}

// isSuspended reports whether member is suspended for the transactions at height.
func (s *shard) isSuspended(member string, height uint64) bool {
	isSuspended := slices.Contains(s.Opening.SuspendedMembers, member)
	for index := range s.enactments {
		if enacted := &s.enactments[index]; enacted.Member == member && enacted.EndHeight < height {
			isSuspended = enacted.Kind == types.ProposalSuspend || (isSuspended && enacted.Kind != types.ProposalResume)
		}
	}
	return isSuspended
}

// checkProposalEffects requires that exactly the enacted proposals changed parameters and suspensions.
func (c *checker) checkProposalEffects(s *shard) {
	expected := map[string]string{}
	// An upgrade to protocol version 5 adds this parameter, with its default.
	if _, isListed := s.Closing.Parameters["mass_restart_percent"]; isListed {
		expected["mass_restart_percent"] = "95"
	}
	maps.Copy(expected, s.Opening.Parameters)
	for _, enacted := range s.enactments {
		if enacted.Kind == types.ProposalSetParameter {
			expected[enacted.Parameter] = enacted.Value
		}
	}
	if !maps.Equal(expected, s.Closing.Parameters) {
		c.proposals.addViolation("the closing parameters are %v, expected %v", s.Closing.Parameters, expected)
	}
	members := slices.Concat(s.Opening.SuspendedMembers, s.Closing.SuspendedMembers)
	for _, enacted := range s.enactments {
		members = append(members, enacted.Member)
	}
	for _, member := range members {
		if slices.Contains(s.Closing.SuspendedMembers, member) != s.isSuspended(member, s.Closing.Height+1) {
			c.proposals.addViolation("the closing suspension of %s contradicts the enacted proposals", member)
		}
	}
}

// checkSuspension ignores the outcomes that may precede the ledger's test for a suspension. A suspended member can still resolve.
func (k *shardChecker) checkSuspension(version *sentTransfer, at position, code byte) {
	if code == codeUnknownAccount || code == codeAtomicFailure || isResolution(&version.Transfer) {
		return
	}
	if isSuspended := k.shard.isSuspended(version.From.Member, at.height); isSuspended != (code == codeMemberSuspended) {
		k.proposals.addViolation("%s has outcome code %d at %v, where suspended is %t",
			formatID(&version.Transfer), code, at, isSuspended)
	} else if isSuspended {
		k.proposals.addCount("suspended_transfer_count", 1)
	}
}
