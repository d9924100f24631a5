package digeststore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"marlowe.example/marrow/internal/replica/signer"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

// An entry is entryVersion, an incarnation ID and a digest. It fits into one sector, and is overwritten in place.
// A torn or damaged entry matches no record, so it needs no checksum. Versions 1 and 2 are those of signer.Digest.
const (
	entryVersion = 3
	entryBytes   = 1 + len(types.IncarnationID{}) + len(types.Hash{})
)

var haltFormat = recordlog.Format{Name: "digest-store-halt", Version: 1}

// fileStore keeps each entry in a file. It opens that for each call, as a network file system requires.
type fileStore struct {
	// directory must exist if isDurable. The store does not create it, so that a volume which is not mounted is an error.
	directory string
	// nameEntry may give several incarnations one file, which then holds the latest.
	nameEntry func(types.IncarnationID) string
	// entryPrefix starts each result of nameEntry.
	entryPrefix string
	haltName    string
	isDurable   bool
}

// NewDirectory returns the store of scope in directory, which other scopes and hosts may share.
func NewDirectory(directory string, scope types.Hash) *Store {
	prefix := fmt.Sprintf("%v-", scope)
	return newPersistent(&fileStore{
		directory: directory, entryPrefix: prefix, haltName: fmt.Sprintf("%v.halt", scope), isDurable: true,
		nameEntry: func(incarnation types.IncarnationID) string { return fmt.Sprintf("%s%v", prefix, incarnation) },
	})
}

func encodeEntry(incarnation types.IncarnationID, digest types.Hash) []byte {
	return slices.Concat([]byte{entryVersion}, incarnation[:], digest[:])
}

// readEntry returns the zero hash unless file has an entry of incarnation.
func readEntry(file *os.File, incarnation types.IncarnationID) (digest types.Hash, err error) {
	content := make([]byte, entryBytes)
	if _, err := file.ReadAt(content, 0); errors.Is(err, io.EOF) {
		return digest, nil
	} else if err != nil {
		return digest, err
	}
	if copy(digest[:], content[entryBytes-len(digest):]); !bytes.Equal(content, encodeEntry(incarnation, digest)) {
		return types.Hash{}, nil
	}
	return digest, nil
}

// ignoreMissingFile returns nil if err reports a missing file, unless a durable store lacks its directory.
func (s *fileStore) ignoreMissingFile(err error) error {
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if _, err = os.Stat(s.directory); s.isDurable {
		return err
	}
	return nil
}

func (s *fileStore) loadDigest(_ context.Context, incarnation types.IncarnationID) (types.Hash, error) {
	file, err := os.Open(filepath.Join(s.directory, s.nameEntry(incarnation)))
	if err != nil {
		return types.Hash{}, s.ignoreMissingFile(err)
	}
	defer file.Close()
	return readEntry(file, incarnation)
}

func (s *fileStore) swapDigest(_ context.Context, incarnation types.IncarnationID, expected, next types.Hash) error {
	path, flags := filepath.Join(s.directory, s.nameEntry(incarnation)), os.O_RDWR
	if expected == (types.Hash{}) {
		flags |= os.O_CREATE
	}
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil && s.ignoreMissingFile(err) == nil {
		return signer.ErrDigestMismatch
	} else if err != nil {
		return err
	}
	defer file.Close()
	if flags&os.O_CREATE != 0 {
		s.shareEntry(file)
	}
	// The holder of the lock is another process of this incarnation, and only one of the two may continue.
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return signer.ErrDigestMismatch
	} else if err != nil {
		return fmt.Errorf("lock %s: %w", path, err)
	}
	// Closing would not release the lock while a forked child still shares the descriptor.
	defer func() { _ = unix.Flock(int(file.Fd()), unix.LOCK_UN) }()
	if actual, err := readEntry(file, incarnation); err != nil {
		return err
	} else if actual != expected {
		return signer.ErrDigestMismatch
	}
	if expected == next && next == (types.Hash{}) {
		return nil // The file may hold another incarnation.
	}
	// A removal writes too, because another process may have opened the file already.
	if _, err := file.WriteAt(encodeEntry(incarnation, next), 0); err != nil {
		return err
	}
	if s.isDurable {
		if err := file.Sync(); err != nil {
			return err
		}
	}
	if next == (types.Hash{}) {
		return os.Remove(path)
	}
	if s.isDurable && expected == (types.Hash{}) {
		return recordlog.SyncDirectory(vfs.Default, s.directory)
	}
	return nil
}

// shareEntry opens file to the users that can replace it anyway. The hosts of a pair can have different user IDs,
// and each writes idEntry and revokes the other's entries. A failure shows when the other host opens the file.
func (s *fileStore) shareEntry(file *os.File) {
	if info, err := os.Stat(s.directory); err == nil && info.Mode()&0o022 != 0 && info.Mode()&fs.ModeSticky == 0 {
		writeBits := info.Mode() & 0o022
		_ = file.Chmod(0o600 | writeBits | writeBits<<1)
	}
}

func (s *fileStore) revokeEntries(ctx context.Context, kept types.IncarnationID) error {
	files, err := os.ReadDir(s.directory)
	if err != nil {
		return err
	}
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), s.entryPrefix) || !file.Type().IsRegular() {
			continue
		}
		content, err := os.ReadFile(filepath.Join(s.directory, file.Name()))
		if err = s.ignoreMissingFile(err); err != nil {
			return err
		}
		if len(content) < entryBytes || content[0] != entryVersion {
			continue // No record resumes from it.
		}
		incarnation, digest := types.IncarnationID(content[1:]), types.Hash(content[entryBytes-len(types.Hash{}):])
		if incarnation == kept || incarnation == idEntry || s.nameEntry(incarnation) != file.Name() {
			continue
		}
		if err := s.swapDigest(ctx, incarnation, digest, types.Hash{}); errors.Is(err, signer.ErrDigestMismatch) {
			return fmt.Errorf("another process of the key is using incarnation %v in %s", incarnation, s.directory)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (s *fileStore) getAddress() string { return "directory " + s.directory }

func (s *fileStore) loadHalt(context.Context) ([]byte, error) {
	record, err := recordlog.ReadFile(vfs.Default, filepath.Join(s.directory, s.haltName), haltFormat)
	if errors.Is(err, recordlog.ErrDamaged) {
		return []byte{}, nil // The file is written only after a halt.
	}
	return record, s.ignoreMissingFile(err)
}

func (s *fileStore) storeHalt(_ context.Context, record []byte) error {
	return recordlog.WriteFile(vfs.Default, filepath.Join(s.directory, s.haltName), haltFormat, record)
}

func (*fileStore) close() {}
