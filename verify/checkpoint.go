package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/types"
)

// Checkpoint is the validator set of one era, from a source that the user trusts.
type Checkpoint struct {
	GenesisHash types.Hash `json:"genesis_hash"`
	Era         uint64     `json:"era"`
	// Header is that of a finalized block whose child Validators vote on. A node needs it.
	Header     *types.Header     `json:"header,omitzero"`
	Validators []types.Validator `json:"validators"`
	// Since, unless nil, is a finalized header of an earlier era after which the same Validators have voted.
	// Documents of the eras from then on stay valid, since they rely on no other key.
	Since *types.Header `json:"since,omitzero"`
	// Peers are the nodes that a node dials until its own ledger has reached Header.
	Peers []Peer `json:"peers,omitempty"`
}

// Peer is a node of the network.
type Peer struct {
	ID           types.NodeID    `json:"node"`
	TransportKey types.PublicKey `json:"transport_key"`
	Addresses    []string        `json:"addresses,omitempty"`
}

// DecodeCheckpoint decodes the JSON of a checkpoint, which NewFromCheckpoint validates.
func DecodeCheckpoint(data []byte) (*Checkpoint, error) {
	checkpoint := new(Checkpoint)
	if err := DecodeStrict(data, checkpoint); err != nil {
		return nil, fmt.Errorf("not an output of 'marrow checkpoint': %w", err)
	}
	return checkpoint, nil
}

// ParseCheckpoint decodes the JSON of a checkpoint of the network of genesis.
func ParseCheckpoint(genesis *types.Genesis, data []byte) (*Checkpoint, error) {
	checkpoint, err := DecodeCheckpoint(data)
	if err != nil {
		return nil, err
	}
	if _, err := checkpoint.BuildSet(genesis); err != nil {
		return nil, err
	}
	return checkpoint, nil
}

// BuildSet validates the checkpoint and returns its set.
func (c *Checkpoint) BuildSet(genesis *types.Genesis) (types.TrustedSet, error) {
	if genesisHash := genesis.Hash(); c.GenesisHash != genesisHash {
		return types.TrustedSet{}, fmt.Errorf("checkpoint is for another network: genesis_hash is %v, expected %v", c.GenesisHash, genesisHash)
	}
	set, err := types.NewValidatorSet(c.Era, slices.Clone(c.Validators))
	trusted := types.TrustedSet{ValidatorSet: set}
	if err == nil && c.Header != nil {
		trusted, err = trusted.AcceptSuccessor(set, c.Header)
	} else if !genesis.ProtocolVersion().Rules().HasHistoryRoot {
		// Only checkpoints from before Header.Turnover have no header.
		trusted.Turnover = c.Era * types.FullTurnover
	}
	if err == nil && c.Since != nil {
		_, err = c.buildFirstSet()
	}
	if err != nil {
		return types.TrustedSet{}, fmt.Errorf("checkpoint: %w", err)
	}
	return trusted, nil
}

// buildFirstSet returns Validators as the set that follows Since.
func (c *Checkpoint) buildFirstSet() (*types.ValidatorSet, error) {
	if c.Header == nil || c.Since.NextEra() >= c.Era || c.Since.NextTurnover() != c.Header.NextTurnover() {
		return nil, errors.New("since must precede the era of header, and have its turnover")
	}
	set, err := types.NewValidatorSet(c.Since.NextEra(), slices.Clone(c.Validators))
	if err == nil && set.Hash() != c.Since.NextSetHash {
		err = errors.New("validators do not match next_set_hash of since")
	}
	return set, cmp.Or(err, types.CheckSameChain(c.Since, c.Header))
}

// NewFromCheckpoint returns a verifier that follows eras from checkpoint. It trusts
// no signature of an earlier set, whose keys may have been withdrawn: a block of such
// a set needs a step that commits to it.
func NewFromCheckpoint(genesis *types.Genesis, checkpoint *Checkpoint) (*Verifier, error) {
	return NewFromCheckpointWithScheme(genesis, checkpoint, bls.NewScheme())
}

// NewFromCheckpointWithScheme is NewFromCheckpoint with the signature scheme of a
// node or a simulation.
func NewFromCheckpointWithScheme(genesis *types.Genesis, checkpoint *Checkpoint, scheme bls.Scheme) (*Verifier, error) {
	trusted, err := checkpoint.BuildSet(genesis)
	if err != nil {
		return nil, err
	}
	v := newVerifier(genesis, scheme, &knownSet{
		era: trusted.Era(), turnover: trusted.Turnover, header: cloneHeader(checkpoint.Header), set: trusted.ValidatorSet,
	})
	if since := checkpoint.Since; since != nil {
		first, _ := checkpoint.buildFirstSet() // BuildSet has checked it.
		root := &knownSet{era: first.Era(), turnover: trusted.Turnover, header: cloneHeader(since), set: first}
		v.sets.entries = slices.Insert(v.sets.entries, 0, root)
	}
	v.trustsKeys = true
	return v, nil
}

// ExportCheckpoint returns the checkpoint, without peers, of an era whose set is
// known. That of LatestEra always is.
func (v *Verifier) ExportCheckpoint(era uint64) (*Checkpoint, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	set, err := v.sets.findVerifiedSet(era)
	if err != nil {
		return nil, err
	}
	return &Checkpoint{
		GenesisHash: v.genesisHash, Era: era, Header: cloneHeader(v.sets.findEntry(era).header), Validators: slices.Clone(set.Validators()),
		Since: cloneHeader(v.sets.findFirstHeader(set)),
	}, nil
}

func cloneHeader(header *types.Header) *types.Header {
	if header == nil {
		return nil
	}
	return new(*header)
}
