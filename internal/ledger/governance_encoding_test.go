package ledger

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/types"
)

// governanceSections is the part of a snapshot that Rules.HasGovernance adds.
type governanceSections registryRecord

func (g *governanceSections) Code(c *codec.Coder) {
	(*registryRecord)(g).codeGovernance(c)
	g.spending.code(c, g.Version.Rules())
}

// Every field has another value, so that a change of their order changes the digest.
// The state root covers these bytes, so a change needs a new protocol version.
func TestGovernanceStateKeepsItsEncoding(t *testing.T) {
	sections := &governanceSections{
		Version: 2, upgradeVersion: 3, proposalCount: 4,
		Proposals: []ProposalRecord{{
			Proposal: types.Proposal{Kind: types.ProposalApproveStake, Member: "acme", Value: 5},
			Number:   6, Creator: "birch", ID: "id", Status: ProposalFailed, Failure: 7, CreatedHeight: 8, EndHeight: 9, Approvers: types.NewBitmap(10),
		}},
		Members: []Member{{
			ApprovedStake: 11, approvedThirds: 2, usedApprovals: []usedApproval{{12, types.IDDigest{13}}},
			Restrictions: types.Restrictions{IsSuspended: true, KeyLimits: []types.KeyLimit{
				{Key: types.PublicKey{14}, Accounts: []types.AccountRange{{First: 15, Last: 16}}, MaxPerTransfer: 17, MaxPerDay: 18},
			}},
		}},
		Validators: []Validator{{SignaledVersion: 19, Successor: 20, signalHeight: 21, ReleaseHeight: 22}},
		spending:   spendingTable{keys: map[types.PublicKey]*spending{{23}: {24, [spendingHours]uint64{25, 26}}, {27}: {lastHour: 28}}},
	}
	sections.Parameters = types.Parameters{
		UnbondingBlocks: 29, MaxBlockBytes: 30, MaxBlockSignatures: 31, MaxBlockTransfers: 32, MinDeposit: 33, MaxDeposit: 34,
		MaxMemberDeposit: 35, BlockReward: 36, RewardIntervalBlocks: 37, ProposalBlocks: 38, OwnerKeyDelayBlocks: 39,
	}
	const expected = "83f98b90b5875df8d962380b6b481b1bebd2db36dd96714a5fa08fafcdd9d3da"
	if digest := fmt.Sprintf("%x", sha256.Sum256(codec.Encode(sections))); digest != expected {
		t.Errorf("digest is %s, expected %s", digest, expected)
	}
}
