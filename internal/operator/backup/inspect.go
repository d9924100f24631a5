package backup

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/base/crypto/bls"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/operator/audit"
	"marlowe.example/marrow/internal/operator/rollback"
	"marlowe.example/marrow/internal/replica"
	"marlowe.example/marrow/internal/replica/slashing/enforcer"
	"marlowe.example/marrow/internal/storage/blockstore"
	"marlowe.example/marrow/internal/storage/history"
	"marlowe.example/marrow/types"
	"marlowe.example/marrow/verify"
)

// inspectCopy reads the files of copied as a node would, and sets HasData, Height, Damage, Gaps and LostVotes.
func (m *Manifest) inspectCopy(ctx context.Context, copied *home.Home) error {
	checkpoint, err := copied.LocateCheckpoint(vfs.Default).Read(copied.Genesis)
	m.addDamage(err)
	m.inspectKeys(copied, checkpoint)
	if predecessor := copied.Genesis.Predecessor; predecessor != nil {
		m.addDamage(m.checkGenesisFile(types.GenesisBalancesFile, predecessor.BalancesHash))
		m.addDamage(m.checkGenesisFile(types.GenesisIDsFile, predecessor.IDsHash))
	}
	m.HasData = slices.ContainsFunc(m.Files, func(file File) bool {
		return strings.HasPrefix(file.Path, blocksDirectory+string(filepath.Separator))
	})
	if !m.HasData {
		return nil
	}
	return m.inspectData(ctx, copied)
}

func (m *Manifest) addDamage(problems ...error) {
	for _, problem := range problems {
		if problem != nil {
			m.Damage = append(m.Damage, problem.Error())
		}
	}
}

// inspectKeys skips a key that is a link, which Omissions has. checkpoint may be nil.
func (m *Manifest) inspectKeys(copied *home.Home, checkpoint *verify.Checkpoint) {
	checkKey := func(name, scheme string) (publicKey string) {
		if !m.hasPath(name) {
			m.addDamage(fmt.Errorf("%s is missing", name))
		} else if _, err := os.Lstat(copied.ResolvePath(name)); err == nil {
			publicKey, err = home.CheckKeyFile(copied.ResolvePath(name), scheme)
			m.addDamage(err)
		}
		return publicKey
	}
	transportKey := checkKey(home.TransportKeyFile, home.SchemeEd25519)
	if m.hasPath(home.ValidatorKeyFile) || isValidator(copied.Genesis, checkpoint, transportKey) {
		checkKey(home.ValidatorKeyFile, home.SchemeBLS)
	}
}

// isValidator reports whether a validator of checkpoint, or without one of genesis, has transportKey.
func isValidator(genesis *types.Genesis, checkpoint *verify.Checkpoint, transportKey string) bool {
	if checkpoint == nil {
		return slices.ContainsFunc(genesis.Validators, func(founder types.GenesisValidator) bool {
			return founder.TransportKey.String() == transportKey
		})
	}
	return slices.ContainsFunc(checkpoint.Peers, func(peer verify.Peer) bool {
		hasPeerID := func(validator types.Validator) bool { return validator.Index == peer.ID }
		return peer.TransportKey.String() == transportKey && slices.ContainsFunc(checkpoint.Validators, hasPeerID)
	})
}

func (m *Manifest) checkGenesisFile(name string, expectedHash types.Hash) error {
	if !slices.ContainsFunc(m.Files, func(file File) bool { return file.Path == name && file.SHA256 == expectedHash }) {
		return fmt.Errorf("%s is missing, or lacks the SHA-256 %v that the genesis expects", name, expectedHash)
	}
	return nil
}

func (m *Manifest) inspectData(ctx context.Context, copied *home.Home) error {
	// A backup has no empty directory, and the store lists this one.
	if err := os.MkdirAll(copied.ResolvePath(snapshotsDirectory), 0o700); err != nil {
		return err
	}
	store, err := blockstore.OpenReadOnly(vfs.Default, copied.ResolvePath(blocksDirectory), copied.Genesis)
	if err != nil {
		return err
	}
	defer store.Close()
	m.Height = store.Tip().Header.Height
	m.addDamage(store.CheckTip())
	findings, err := audit.InspectStore(ctx, store)
	if err != nil {
		return err
	}
	m.Damage, m.Gaps = append(m.Damage, findings.Damage...), findings.Gaps
	if err := rollback.CheckTrustedHeight(copied, bls.NewScheme(), m.Height); err != nil {
		m.Gaps = append(m.Gaps, err.Error())
	}
	for _, err := range enforcer.CheckVoteLogs(vfs.Default, filepath.Join(copied.DataDirectory(), replica.SlasherDirectory)) {
		m.LostVotes = append(m.LostVotes, err.Error())
	}
	if store.PrunedHeight() > 0 && !history.HasManifest(vfs.Default, copied.ResolvePath(historyDirectory)) {
		m.Gaps = append(m.Gaps, "the node has yet to fetch the IDs of its pruned blocks, since "+historyDirectory+" has no manifest")
	}
	m.addDamage(history.CheckFiles(ctx, vfs.Default, copied.ResolvePath(historyDirectory), copied.Genesis)...)
	return ctx.Err()
}
