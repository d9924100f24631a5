package prover

import (
	"fmt"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

var anchorFormat = recordlog.Format{Name: "marrow-validator-set", Version: 1, IsReplaceable: true}

func (c *setCache) getAnchorDirectory() string { return c.config.TreePath + "-sets" }

func (c *setCache) getAnchorPath(era uint64) string {
	return c.config.FS.PathJoin(c.getAnchorDirectory(), fmt.Sprint(era))
}

// loadAnchor reports false unless the file of era has the set whose hash is in the proof of the previous era.
func (c *setCache) loadAnchor(era uint64) (types.TrustedSet, bool) {
	set := new(types.ValidatorSet)
	encoded, err := recordlog.ReadFile(c.config.FS, c.getAnchorPath(era), anchorFormat)
	if err != nil || codec.Decode(encoded, set) != nil || set.Era() != era {
		return types.TrustedSet{}, false
	}
	proof, err := c.readEraProof(era - 1)
	if err != nil || proof.Finality.Header.NextSetHash != set.Hash() {
		return types.TrustedSet{}, false
	}
	return types.TrustedSet{ValidatorSet: set, Turnover: proof.Finality.Header.NextTurnover()}, true
}

// storeAnchors writes the anchors that have no valid file. Calls must not be concurrent.
func (c *setCache) storeAnchors() error {
	c.mutex.Lock()
	unchecked := c.anchors[1+c.storedAnchorCount:]
	c.mutex.Unlock()
	for _, anchor := range unchecked {
		if _, isStored := c.loadAnchor(anchor.Era()); !isStored {
			if err := recordlog.MakeDirectory(c.config.FS, c.getAnchorDirectory()); err != nil {
				return err
			}
			if err := recordlog.WriteFile(c.config.FS, c.getAnchorPath(anchor.Era()), anchorFormat, codec.Encode(anchor.ValidatorSet)); err != nil {
				return err
			}
		}
		c.storedAnchorCount++
	}
	return nil
}
