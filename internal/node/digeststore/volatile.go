package digeststore

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"

	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/types"
)

// volatileStore has the latest incarnation of one home, in one file on tmpfs.
type volatileStore struct {
	*Store
	path    string
	name    signer.StoreName
	prepare func() error
}

// NewVolatile returns the store in the file at path. prepare must create the directory
// of path if it is missing, and fail unless that is private.
func NewVolatile(path string, prepare func() error) signer.DigestStore {
	// A container can lack a machine ID, and the clones of an image can share one. Any change only adds a question.
	machineID, _ := os.ReadFile("/etc/machine-id")
	hostname, _ := os.Hostname()
	id := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", machineID, hostname, filepath.Dir(path)))
	return &volatileStore{
		Store: &Store{backend: newSingleFile(path)}, path: path, prepare: prepare,
		name: signer.StoreName{ID: hex.EncodeToString(id[:idBytes]), Address: fmt.Sprintf("tmpfs %s:%s", hostname, path)},
	}
}

func newSingleFile(path string) *fileStore {
	name := filepath.Base(path)
	return &fileStore{
		directory: filepath.Dir(path), entryPrefix: name, haltName: name + ".halt",
		nameEntry: func(types.IncarnationID) string { return name },
	}
}

// Identify precedes the creation of each entry.
func (s *volatileStore) Identify() (signer.StoreName, error) { return s.name, s.prepare() }

// CheckWrite uses a file of its own, because the store has no room for a second entry.
func (s *volatileStore) CheckWrite() error {
	if err := s.prepare(); err != nil {
		return err
	}
	probePath := s.path + ".probe"
	defer os.Remove(probePath)
	return os.WriteFile(probePath, []byte{entryVersion}, 0o600)
}

// RevokeEntries also reaches the file that the home has had under another path on this machine.
func (s *volatileStore) RevokeEntries(name signer.StoreName, kept types.IncarnationID) error {
	path := filepath.Join(filepath.Dir(s.path), filepath.Base(name.Address))
	if path != s.path {
		kept = idEntry
	}
	return newSingleFile(path).revokeEntries(context.Background(), kept)
}
